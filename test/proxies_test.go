package test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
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

func TestNginxRecipePassesATokenOfTheGreatestSize(t *testing.T) {
	t.Parallel()
	federation := launchWithOptions(t, cluster.Options{UsePlainHTTP: true, Servers: make([]cluster.ServerOptions, 1)})
	services, err := client.NewServices(client.Options{
		ServerURL: startNginx(t, federation, federation.Servers[0]), TLSConfig: federation.NewTLSConfig(),
		Token: client.NewStaticToken(strings.Repeat("x", auth.MaxTokenSize)),
	})
	requireSuccess(t, err)
	defer services.Close()
	// Only the server judges a token.
	if _, err := services.Rooms.CreateRoom(newStepContext(t), &pb.CreateRoomRequest{}); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("CreateRoom returned %v, expected the server's refusal of the token", err)
	}
}

// startHAProxy runs deploy/haproxy.cfg in front of the nodes of server, and returns its URL and its federation address.
func startHAProxy(t *testing.T, federation *cluster.Federation, server *cluster.Server) (url, federationAddress string) {
	t.Helper()
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		t.Skip("needs haproxy")
	}
	files, address, federationAddress := shell{t: t, directory: t.TempDir()}, "127.0.0.1:"+reservePort(t), "127.0.0.1:"+reservePort(t)
	replacements := []string{"bind :8443", "bind " + address, "bind :8448", "bind " + federationAddress}
	for index, node := range server.Nodes {
		host := fmt.Sprint("10.0.0.", index+1)
		replacements = append(replacements, host+":8443", node.DeviceAddress, host+":8448", node.Config.Federation.ListenAddress)
	}
	recipe := strings.NewReplacer(replacements...).Replace(readFile(t, "../deploy/haproxy.cfg"))
	requireSuccess(t, os.WriteFile(files.resolvePath("haproxy.cfg"), []byte(recipe), 0o600))
	process := &cluster.Process{
		Name: "haproxy", Command: []string{haproxy, "-db", "-n", "200", "-f", files.resolvePath("haproxy.cfg")},
		LogPath: files.resolvePath("haproxy.log"), ReadyURL: "https://" + address + "/readyz", HTTPClient: federation.HTTPClient,
	}
	superviseProcess(t, process)
	requireSuccess(t, process.Start())
	requireSuccess(t, process.WaitUntilReady(newStepContext(t)))
	return "https://" + address, federationAddress
}

func countConnections(t *testing.T, node *cluster.Server) (count int) {
	t.Helper()
	_, exposition := fetchMetrics(t, node, node.Secrets.AdminToken)
	_, value, _ := strings.Cut(exposition, "\nrollcall_gateway_connections ")
	_, err := fmt.Sscan(value, &count)
	requireSuccess(t, err)
	return count
}

// P8. The devices and the peer know only the load balancer, and each node has one of three members and of three joiners.
func TestHAProxyRecipeLeavesAHungNode(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"leader", "follower", "busiest node"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			federation := launchWithOptions(t, cluster.Options{Servers: []cluster.ServerOptions{{OtherNodes: make([]cluster.NodeOptions, 2)}, {}}})
			server, peer := federation.Servers[0], federation.Servers[1]
			url, federationAddress := startHAProxy(t, federation, server)
			peer.Config.Federation.AddressOverrides = map[string]string{server.Name: federationAddress}
			for _, restarted := range append(slices.Clone(server.Nodes), peer) {
				restarted.Config.Nodes.DeviceURL = ""
				requireSuccess(t, restarted.WriteConfig())
				restarted.Kill()
				requireSuccess(t, restarted.Start())
				requireSuccess(t, restarted.WaitUntilReady(newStepContext(t)))
			}
			time.Sleep(5 * time.Second) // Each node passes its checks, also at the default interval.
			newBalancedDevice := func(user string) *client.Client {
				token, err := server.IssueToken(user)
				requireSuccess(t, err)
				device, err := client.New(client.Options{ServerURL: url, Token: client.NewStaticToken(token), DeviceID: "laptop", TLSConfig: federation.NewTLSConfig()})
				requireSuccess(t, err)
				return device
			}
			call := startMonitoredCall(t, newServerShell(t, server).runCommand("room", "create", "--public", "--as", "alice"))
			call.addDevice(peer, "bob", "laptop")
			for index := range server.Nodes {
				call.addMember(newBalancedDevice(fmt.Sprint("member", index)), fmt.Sprint("member", index))
			}
			leader, err := server.FindLeader(newStepContext(t))
			requireSuccess(t, err)
			hung := server.Nodes[slices.IndexFunc(server.Nodes, func(node *cluster.Server) bool { return (node == leader) == (name == "leader") })]
			if name == "busiest node" { // With affinity, that one gets every dial.
				hung = slices.MaxFunc(server.Nodes, func(a, b *cluster.Server) int { return countConnections(t, a) - countConnections(t, b) })
			}

			requireSuccess(t, hung.Pause())
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var joiners []*client.Call
			for index := range server.Nodes {
				joiner, err := newBalancedDevice(fmt.Sprint("joiner", index)).StartJoin(call.roomID, client.JoinOptions{})
				requireSuccess(t, err)
				t.Cleanup(joiner.Close)
				joiners = append(joiners, joiner)
			}
			for _, joiner := range joiners {
				_, err := joiner.WaitJoined(ctx)
				requireSuccess(t, err)
			}
			call.monitorFor(15 * time.Second)
		})
	}
}
