package test

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

func TestRestoreRefusesAnotherServersArchive(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, executable)
	north.runCommand("room", "create", "--as", "alice")
	north.runCommand("backup", south.resolvePath("north.tar"))
	requireSuccess(t, south.process.Stop())
	requireSuccess(t, os.RemoveAll(south.resolvePath("data")))
	south.expectFailure(`the archive is of server "north.test"`, "restore", "north.tar")

	t.Log("The same name with another key file is another server too.")
	namesake := shell{t: t, directory: t.TempDir()}
	namesake.runCommand("init", "north.test")
	requireSuccess(t, os.RemoveAll(namesake.resolvePath("data")))
	namesake.expectFailure("does not belong to this server name and key file", "restore", south.resolvePath("north.tar"))
	if entries, err := os.ReadDir(namesake.resolvePath("data")); err != nil || len(entries) > 0 {
		t.Errorf("the data directory has %v, error = %v; expected nothing", entries, err)
	}
}

func TestDataDirectoryBecomesPrivate(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	requireSuccess(t, north.process.Stop())
	requireSuccess(t, exec.Command("chmod", "-R", "go+rX", north.resolvePath("data")).Run())
	requireSuccess(t, north.process.Start())
	north.waitUntilReady()
	north.runCommand("room", "create", "--as", "alice")
	requireSuccess(t, north.process.Stop())
	requireSuccess(t, filepath.Walk(north.resolvePath("data"), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
}

func TestCommandsNeedNoDeviceListener(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	requireSuccess(t, os.WriteFile(north.resolvePath("certificate.pem"), []byte("a failed renewal"), 0o600))
	for _, command := range []string{"status", "backup backup.tar", "user suspend @visitor:north.test", "room create --as alice"} {
		north.runCommand(strings.Fields(command)...)
	}
}

func TestServerOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	requireSuccess(t, north.process.Stop())
	server, adminToken := &cluster.Server{URL: north.url}, north.runCommand("token", "--admin")
	server.HTTPClient = north.process.HTTPClient
	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer writer.Close()
	process := exec.CommandContext(t.Context(), executable, "serve", "--config", north.resolvePath("rollcall.toml"))
	process.Stderr = writer
	requireSuccess(t, process.Start())
	north.waitForOutput("ready", "status")

	t.Log("The audit lines fill the pipe.")
	admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: server.HTTPClient, Token: adminToken}, server.URL)
	for range 2000 {
		_, err := admin.ListDenials(newStepContext(t), &pb.ListDenialsRequest{})
		requireSuccess(t, err)
	}
	t.Log("The reader exits.")
	requireSuccess(t, reader.Close())
	north.runCommand("user", "suspend", "@visitor:north.test")
	const counter = "\nrollcall_log_dropped_lines_total "
	if status, text := fetchMetrics(t, server, adminToken); status != http.StatusOK || !strings.Contains(text, counter) || strings.Contains(text, counter+"0\n") {
		t.Errorf("/metrics has the status %d, and counts no dropped line", status)
	}
	requireSuccess(t, process.Process.Signal(syscall.SIGTERM))
	requireSuccess(t, process.Wait())
}

func TestKeyRotationKeepsTheLinkModeAndOwner(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	const serverUser, otherGroup = 4001, 4002
	root := shell{t: t, directory: t.TempDir()}
	root.runCommand("init", "north.test")
	keyPath := root.resolvePath("secret.key")
	requireSuccess(t, errors.Join(os.Rename(root.resolvePath("rollcall.key"), keyPath), os.Symlink("secret.key", root.resolvePath("rollcall.key"))))
	runTool(t, root.directory, nil, "cp", executable, "rollcall")
	runTool(t, root.directory, nil, "chown", "-R", "4001", "..")
	for _, test := range []struct {
		user, expectedGroup uint32
		mode                fs.FileMode
		isRefused           bool
	}{
		{user: 0, mode: 0o440, expectedGroup: otherGroup},
		{user: serverUser, mode: 0o600, expectedGroup: serverUser},
		{user: serverUser, mode: 0o640, expectedGroup: otherGroup, isRefused: true},
	} {
		requireSuccess(t, errors.Join(os.Chown(keyPath, serverUser, otherGroup), os.Chmod(keyPath, test.mode)))
		previous := readFile(t, keyPath)
		command := exec.CommandContext(t.Context(), "./rollcall", "key", "rotate")
		command.Dir, command.SysProcAttr = root.directory, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: test.user, Gid: test.user}}
		output, err := command.CombinedOutput()
		if isChanged := readFile(t, keyPath) != previous; (err != nil) != test.isRefused || isChanged == test.isRefused {
			t.Errorf("%+v: error = %v, and the link's target has changed = %t: %s", test, err, isChanged, output)
		}
		info, err := os.Stat(keyPath)
		requireSuccess(t, err)
		if owner := info.Sys().(*syscall.Stat_t); info.Mode() != test.mode || owner.Uid != serverUser || owner.Gid != test.expectedGroup {
			t.Errorf("%+v: the file has mode %v, owner %d and group %d", test, info.Mode(), owner.Uid, owner.Gid)
		}
	}
}

func TestCommandsSendNoTokenToAnotherServerOnTheirPort(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, executable)
	requireSuccess(t, south.process.Stop())
	address := strings.TrimPrefix(north.url, "https://")
	for _, o := range []*operator{north, south} {
		o.editConfig(func(c *config.Config) { c.Devices = config.Devices{ListenAddress: address} })
	}
	north.process.ReadyURL = "http://" + address + "/readyz"
	north.restartServer()
	for _, command := range []string{"status", "room create --as alice", "room create --as alice --server http://" + address} {
		north.runCommand(strings.Fields(command)...)
		south.expectFailure(`in use by server "north.test"`, strings.Fields(command)...)
	}
}

func TestRestartWithoutDNSUsesTheSavedAddresses(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, executable)
	setPeerHost := func(host string) {
		for o, peer := range map[*operator]*operator{north: south, south: north} {
			loaded, err := config.Load(peer.resolvePath("rollcall.toml"))
			requireSuccess(t, err)
			address := strings.Replace(loaded.Federation.ListenAddress, "127.0.0.1", host, 1)
			o.editConfig(func(c *config.Config) { c.Federation.AddressOverrides = map[string]string{loaded.ServerName: address} })
		}
	}
	setPeerHost("localhost")
	requireSuccess(t, south.process.Stop())
	north.restartServer()
	path := north.resolvePath("data/host-addresses.json")
	waitUntil(t, 15*time.Second, func() error { _, err := os.Stat(path); return err })
	requireSuccess(t, north.process.Stop())

	t.Log("The lookup of a name under .onion fails without a query (RFC 7686).")
	requireSuccess(t, os.WriteFile(path, []byte(strings.ReplaceAll(readFile(t, path), "localhost", "peer.onion")), 0o600))
	setPeerHost("peer.onion")
	requireSuccess(t, errors.Join(south.process.Start(), north.process.Start()))
	north.waitForOutput("south.test true 0", "status")
}

func TestServerOnAnEmptyVolumeNamesTheFirstStart(t *testing.T) {
	t.Parallel()
	authority := shell{t: t, directory: t.TempDir()}
	authorityKey := authority.runCommand("directory", "create")
	north, _ := newOperator(t, "north.test", authority, authorityKey), newOperator(t, "south.test", authority, authorityKey)
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.startNewServer()
	waitUntil(t, 20*time.Second, func() error {
		output, _ := north.tryCommand("status") // It exits 1 while the server is unready.
		return checkContains(output, "rollcall init north.test --database-only")
	})
	requireSuccess(t, errors.Join(north.process.Stop(), os.RemoveAll(north.resolvePath("data"))))
	north.runCommand("init", "north.test", "--database-only")
	north.restartServer()
}
