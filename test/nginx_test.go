package test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// startNginx runs deploy/nginx.conf in front of server, and returns the server's public URL.
func startNginx(t *testing.T, federation *cluster.Federation, server *cluster.Server) string {
	t.Helper()
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("needs nginx")
	}
	files, address := shell{t: t, directory: t.TempDir()}, "127.0.0.1:"+reservePort(t)
	pair, err := federation.IssueCertificate("nginx", "127.0.0.1")
	requireSuccess(t, err)
	recipe := strings.NewReplacer("listen 443", "listen "+address, "/etc/ssl/north.example", files.directory, "127.0.0.1:8443", server.DeviceAddress).
		Replace(readFile(t, "../deploy/nginx.conf"))
	main := "daemon off; master_process off; pid nginx.pid; events {}\nhttp { access_log off;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		main += fmt.Sprintf("%s_temp_path %[1]s;\n", kind)
	}
	for name, content := range map[string][]byte{"certificate.pem": pair.CertificatePEM, "certificate.key": pair.KeyPEM, "nginx.conf": []byte(main + recipe + "}")} {
		requireSuccess(t, os.WriteFile(files.resolvePath(name), content, 0o600))
	}
	url := "https://" + address + "/rollcall"
	process := &cluster.Process{
		Name: "nginx", Command: []string{nginx, "-p", files.directory, "-c", "nginx.conf", "-e", "stderr"},
		LogPath: files.resolvePath("nginx.log"), ReadyURL: url + "/readyz", HTTPClient: federation.HTTPClient,
	}
	superviseProcess(t, process)
	requireSuccess(t, process.Start())
	requireSuccess(t, process.WaitUntilReady(newStepContext(t)))
	return url
}

func TestNginxRecipeServesDevicesCommandsAndStreamsUnderAPrefix(t *testing.T) {
	t.Parallel()
	federation := launchWithOptions(t, cluster.Options{UsePlainHTTP: true, Servers: make([]cluster.ServerOptions, 2)})
	server, local := federation.Servers[0], newServerShell(t, federation.Servers[0])
	url := startNginx(t, federation, server)
	remote := shell{t: t, directory: t.TempDir()}
	userFlags := []string{"--server", url + "/", "--ca-file", federation.CAFile, "--token", local.runCommand("token", "alice")}
	adminFlags := []string{"--server", url, "--ca-file", federation.CAFile, "--admin-token", local.runCommand("token", "--admin")}
	roomID := remote.runCommand(append([]string{"room", "create", "--public"}, userFlags...)...)

	t.Log("An SFU's stream is not buffered.")
	options := client.Options{ServerURL: url, Token: client.NewStaticToken(local.runCommand("token", "--roster")), TLSConfig: federation.NewTLSConfig()}
	services, err := client.NewServices(options)
	requireSuccess(t, err)
	stream, err := services.Admin.WatchRosters(newStepContext(t), &pb.WatchRostersRequest{})
	requireSuccess(t, err)
	defer stream.Close()

	t.Log("A device calls through the proxy, and keeps its membership through a restart behind it.")
	options.Token, options.DeviceID = client.NewStaticToken(local.runCommand("token", "alice")), "laptop"
	device, err := client.New(options)
	requireSuccess(t, err)
	call := startMonitoredCall(t, roomID)
	call.addMember(device, "alice")
	if change := receiveChange(t, stream); change.UserId != server.FormatUserID("alice") {
		t.Errorf("the stream began with %v", change)
	}
	call.addDevice(federation.Servers[1], "bob", "phone")
	requireSuccess(t, server.Restart(newStepContext(t)))
	call.addDevice(federation.Servers[1], "carol", "phone")

	remote.waitForOutput("All servers agree", append([]string{"roster", roomID, "--compare"}, userFlags...)...)
	for _, command := range [][]string{{"status"}, {"doctor"}, {"backup", "backup.tar"}, {"directory", "publish", "--file", server.Config.Federation.DirectoryFile}} {
		remote.runCommand(append(command, adminFlags...)...)
	}
	page, err := federation.HTTPClient.Get(url + "/")
	requireSuccess(t, err)
	defer page.Body.Close()
	if page.StatusCode != http.StatusOK {
		t.Errorf("the call page has the status %s", page.Status)
	}
}
