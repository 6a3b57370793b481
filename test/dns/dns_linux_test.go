// Package dns tests the paths that dial a name against a mock name server. It replaces the resolver of the whole process.
package dns

import (
	"context"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	"github.com/rollcall/rollcall/test/slow"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// mockNameServer resolves every name to addresses after delay.
func mockNameServer(t *testing.T, delay time.Duration, addresses ...[4]byte) {
	answerQuery := func(socket net.Conn) {
		defer socket.Close()
		var size uint16
		_ = binary.Read(socket, binary.BigEndian, &size)
		encoded, _ := io.ReadAll(io.LimitReader(socket, int64(size)))
		var message dnsmessage.Message
		if message.Unpack(encoded) != nil {
			return
		}
		message.Response, message.RecursionAvailable = true, true
		for _, address := range addresses {
			if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
				header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
				message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address}})
			}
		}
		encoded, _ = message.Pack()
		_, _ = socket.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...))
	}
	original := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = original })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		time.Sleep(delay)
		client, server := net.Pipe()
		go answerQuery(server)
		return socketWithoutDeadline{client}, nil
	}}
}

// socketWithoutDeadline makes the delay independent of the timeout in the machine's resolv.conf.
type socketWithoutDeadline struct{ net.Conn }

func (socketWithoutDeadline) SetDeadline(time.Time) error { return nil }

// Each lookup takes 5 s behind a dead first name server, which is the timeout of a whole fetch.
func TestProviderKeysArriveBehindADeadNameServer(t *testing.T) {
	slow.SkipIfShort(t)
	mockNameServer(t, 5*time.Second, [4]byte{127, 0, 0, 1})
	provider := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		const key = `{"kty": "OKP", "crv": "Ed25519", "x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}`
		fmt.Fprintf(writer, `{"issuer": %[1]q, "jwks_uri": %[1]q, "keys": [%s]}`, "https://"+request.Host, key)
	}))
	defer provider.Close()
	rootsPath := filepath.Join(t.TempDir(), "roots.pem")
	requireSuccess(t, os.WriteFile(rootsPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", rootsPath)
	t.Setenv("NO_PROXY", "*")
	issuer := fmt.Sprint("https://example.com:", provider.Listener.Addr().(*net.TCPAddr).Port)
	authenticator := auth.New(auth.Options{ServerName: "a.test", Secrets: config.GenerateSecrets(), Providers: []config.OIDC{{Issuer: issuer}}})
	go authenticator.MonitorProviders(t.Context())
	for deadline := time.Now().Add(20 * time.Second); authenticator.ListProviderStatuses()[0].KeyCount == 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("no key after 20 s: %v", authenticator.ListProviderStatuses()[0].Failure)
		}
	}
}

func TestSilentFirstAddressDelaysNoDial(t *testing.T) {
	slow.SkipIfShort(t)
	silentAddress := [4]byte{127, 0, 0, 1}
	mockNameServer(t, 0, silentAddress, [4]byte{127, 0, 0, 2})
	// A listener whose accept queue is full drops each SYN.
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	requireSuccess(t, err)
	defer syscall.Close(descriptor)
	requireSuccess(t, syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: silentAddress}))
	requireSuccess(t, syscall.Listen(descriptor, 0))
	bound, err := syscall.Getsockname(descriptor)
	requireSuccess(t, err)
	port := bound.(*syscall.SockaddrInet4).Port
	queued, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
	requireSuccess(t, err)
	defer queued.Close()
	live, err := net.Listen("tcp", fmt.Sprint("127.0.0.2:", port))
	requireSuccess(t, err)
	defer live.Close()

	for range 8 { // The first address is random.
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		socket, err := tcp.Dial(ctx, "tcp", fmt.Sprint("peer.test:", port))
		cancel()
		requireSuccess(t, err)
		requireSuccess(t, socket.Close())
	}
}
