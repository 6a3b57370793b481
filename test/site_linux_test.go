package test

import (
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/cluster"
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
	for _, command := range []string{"status", "backup backup.tar", "user suspend @guest:north.test", "room create --as alice"} {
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
	north.runCommand("user", "suspend", "@guest:north.test")
	const counter = "\nrollcall_log_dropped_lines_total "
	if status, text := fetchMetrics(t, server, adminToken); status != http.StatusOK || !strings.Contains(text, counter) || strings.Contains(text, counter+"0\n") {
		t.Errorf("/metrics has the status %d, and counts no dropped line", status)
	}
	requireSuccess(t, process.Process.Signal(syscall.SIGTERM))
	requireSuccess(t, process.Wait())
}
