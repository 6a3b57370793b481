package cli

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/certificate"
)

// recordingServer refuses every request, and records its bearer token.
type recordingServer struct {
	*httptest.Server
	token atomic.Value
}

// startRecordingServer uses TLS if pair is not nil.
func startRecordingServer(t *testing.T, host string, pair *tls.Certificate) *recordingServer {
	server := &recordingServer{}
	server.token.Store("")
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		t.Fatal(err)
	}
	server.Server = &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		server.token.Store(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
		writer.WriteHeader(http.StatusForbidden)
	})}}
	if pair == nil {
		server.Start()
	} else {
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*pair}}
		server.StartTLS()
	}
	t.Cleanup(server.Close)
	return server
}

func (s *recordingServer) takeToken() string { return s.token.Swap("").(string) }

func TestFlagsBeatTheEnvironment(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test --behind-proxy")
	adminToken := runCommand(t, 0, "token --admin")
	local, remote := startRecordingServer(t, "127.0.0.1", nil), startRecordingServer(t, "127.0.0.1", nil)
	t.Setenv("ROLLCALL_DEVICES_LISTEN_ADDRESS", local.Listener.Addr().String())
	t.Setenv("ROLLCALL_ADMIN_TOKEN", "remote-admin")
	t.Setenv("ROLLCALL_TOKEN", "remote-user")
	for _, test := range []struct{ serverVariable, commandLine, localPrefix, remoteToken, output string }{
		{remote.URL, "status", "", "remote-admin", "ROLLCALL_SERVER=" + remote.URL},
		{remote.URL, "backup b.tar --config rollcall.toml", adminToken, "", "not ROLLCALL_SERVER"},
		{remote.URL, "status -c rollcall.toml --admin-token typed", "typed", "", ""},
		{remote.URL, "room create --as alice", "eyJ", "", "not ROLLCALL_SERVER"},
		{remote.URL, "room create -c rollcall.toml", "", "", "name a user"},
		{local.URL, "status --server " + remote.URL, "", "remote-admin", ""},
		{"", "status -c rollcall.toml", adminToken, "", ""},
		{"", "room create --as alice --server " + local.URL, "eyJ", "", ""},
		{"", "room create --as alice --server " + local.URL + "," + remote.URL, "", "", "rollcall token"},
	} {
		t.Setenv("ROLLCALL_SERVER", test.serverVariable)
		expectOutput(t, 1, test.commandLine, test.output)
		localToken, remoteToken := local.takeToken(), remote.takeToken()
		if !strings.HasPrefix(localToken, test.localPrefix) || test.localPrefix == "" && localToken != "" || remoteToken != test.remoteToken {
			t.Errorf("%s: the local server got %q and the remote one %q, expected %q... and %q", test.commandLine, localToken, remoteToken, test.localPrefix, test.remoteToken)
		}
	}
}

func TestCommandsTrustOnlyTheListenersOwnCertificate(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test")
	foreign, err := tls.LoadX509KeyPair("certificate.pem", "certificate.key")
	if err != nil {
		t.Fatal(err)
	}
	expired, err := certificate.Create(certificate.Request{Seed: []byte("seed"), CommonName: "a.test", NotBefore: time.Unix(1e9, 0), NotAfter: time.Unix(1.1e9, 0)}, nil)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.Rename("certificate.pem", "foreign.pem"); err != nil || os.WriteFile("certificate.pem", expired.CertificatePEM, 0o600) != nil {
		t.Fatal("cannot replace the certificate")
	}
	editFile(t, "certificate.key", func(string) string { return string(expired.KeyPEM) })
	pair, _ := tls.X509KeyPair(expired.CertificatePEM, expired.KeyPEM)
	own, other := startRecordingServer(t, "127.0.0.1", &pair), startRecordingServer(t, "127.0.0.1", &foreign)
	t.Setenv("ROLLCALL_DEVICES_LISTEN_ADDRESS", own.Listener.Addr().String())
	runCommand(t, 1, "status")
	expectOutput(t, 1, "room create --as alice --ca-file foreign.pem --server "+other.URL, "does not have the key")
	if own.takeToken() == "" || other.takeToken() != "" {
		t.Error("expected a token at the listener with the expired certificate, and none at the other server")
	}
}

func TestCommandsReachAPrivateListener(t *testing.T) {
	addresses, _ := net.InterfaceAddrs()
	for _, address := range addresses {
		if ip := address.(*net.IPNet).IP; ip.IsGlobalUnicast() {
			t.Chdir(t.TempDir())
			runCommand(t, 0, "init a.test --behind-proxy")
			local := startRecordingServer(t, ip.String(), nil)
			t.Setenv("ROLLCALL_DEVICES_LISTEN_ADDRESS", local.Listener.Addr().String())
			if output := runCommand(t, 1, "status"); local.takeToken() == "" {
				t.Errorf("the listener got no request: %s", output)
			}
			return
		}
	}
	t.Skip("this machine has only loopback addresses")
}

func TestErrorsQuoteNoSecret(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test")
	expectNoSecret := func(exitCode int, commandLine, secret string) {
		t.Helper()
		if output := runCommand(t, exitCode, commandLine); strings.Contains(output, secret) {
			t.Errorf("the output has the secret %q: %s", secret, output)
		}
	}
	for _, arguments := range []string{"alice", "--admin", "--metrics"} {
		token := runCommand(t, 0, "token "+arguments)
		expectNoSecret(2, "status "+token, token[len(token)-20:])
	}
	expectNoSecret(1, "status --admin-token x --server http://user:hunter2@b.test", "hunter2")
	expectNoSecret(1, "status --admin-token x --server https://b.test/?token=hunter2", "hunter2")
	expectNoSecret(1, "status --admin-token x --server https://user:a/hunter2@b.test", "hunter2")
	expectNoSecret(1, "status --admin-token x --server user:hunter2@b.test", "hunter2")
	for variable, name := range map[string]string{"ROLLCALL_KEY_FILE": "rollcall.key", "ROLLCALL_DEVICES_PRIVATE_KEY_FILE": "certificate.key"} {
		t.Run(variable+" has the file's content", func(t *testing.T) {
			content, _ := os.ReadFile(name)
			t.Setenv(variable, string(content))
			expectNoSecret(1, "config check", regexp.MustCompile(`[\w+]{16}`).FindString(string(content)))
		})
	}
	const secret = "12345678901234567890123456789012"
	for _, line := range []string{"admin_token = " + secret, "admin_token = 1" + secret + "e999", "A" + secret + "=", "A" + secret + " = 'x'", "[" + secret + "]"} {
		editFile(t, "rollcall.key", func(string) string { return line + "\n" })
		expectNoSecret(1, "key show", secret)
	}
}
