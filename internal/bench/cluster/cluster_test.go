package cluster

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/config"
)

func newFederation(t *testing.T, options Options) *Federation {
	t.Helper()
	options.RootDirectory = t.TempDir()
	federation, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { federation.Close() })
	return federation
}

// newMachine returns the view that one of two machines has of their federation.
func newMachine(t *testing.T, secret string, localIndex int) *Federation {
	t.Helper()
	servers := []ServerOptions{
		{Host: "first.test", DevicePort: 8443, FederationPort: 8448, IsRemote: true},
		{Host: "second.test", DevicePort: 8443, FederationPort: 8448, IsRemote: true},
	}
	servers[localIndex].IsRemote = false
	return newFederation(t, Options{Secret: secret, Servers: servers})
}

func TestSecretDeterminesFederation(t *testing.T) {
	first := newMachine(t, "secret", 0)
	for secret, isEqual := range map[string]bool{"secret": true, "another secret": false, "": false} {
		second := newMachine(t, secret, 1)
		if bytes.Equal(first.Directory.Encode(), second.Directory.Encode()) != isEqual ||
			first.RootCAs.Equal(second.RootCAs) != isEqual ||
			reflect.DeepEqual(first.Servers[1].Secrets, second.Servers[1].Secrets) != isEqual {
			t.Errorf("secret %q: expected equality of the directory, authority and secrets to be %t", secret, isEqual)
		}
	}
	if first.Servers[0].Secrets.AdminToken == first.Servers[1].Secrets.AdminToken {
		t.Error("two servers share an admin token")
	}
}

func TestPrepareWritesOnlyLocalServersAndKeepsTheirState(t *testing.T) {
	federation := newMachine(t, "secret", 0)
	local, remote := federation.Servers[0], federation.Servers[1]
	if err := federation.Prepare(); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Dir(remote.ConfigFile)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the remote server's directory: error = %v, expected it not to exist", err)
	}

	markerPath := filepath.Join(local.Config.DataDirectory, "marker")
	local.Config.Federation.AddressOverrides[remote.Name] = "127.0.0.1:1"
	if err := errors.Join(os.WriteFile(markerPath, nil, 0o600), federation.Prepare()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(markerPath); err != nil {
		t.Errorf("the second Prepare replaced the database: %v", err)
	}
	if loaded, err := config.Load(local.ConfigFile); err != nil || !reflect.DeepEqual(loaded, local.Config) {
		t.Errorf("Load = %+v, %v; expected %+v", loaded, err, local.Config)
	}
}

func TestReservedPortsAreDistinctAndUsable(t *testing.T) {
	// Without the lock, 600 random draws from the range would collide in 99.9% of runs.
	isReserved := map[int]bool{}
	for range 600 {
		reservation, err := ReservePort("127.0.0.1")
		if err != nil {
			t.Fatal(err)
		}
		defer reservation.Close()
		if isReserved[reservation.Port] {
			t.Fatalf("port %d was reserved twice", reservation.Port)
		}
		isReserved[reservation.Port] = true
		listener, err := net.Listen("tcp", joinHostPort("127.0.0.1", reservation.Port))
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
	}
}

func newProcess(t *testing.T, command ...string) *Process {
	t.Helper()
	reservation, err := ReservePort("127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	process := &Process{
		Name:       "child",
		Command:    command,
		LogPath:    filepath.Join(t.TempDir(), "child.log"),
		ReadyURL:   "http://" + joinHostPort("127.0.0.1", reservation.Port),
		HTTPClient: http.DefaultClient,
	}
	t.Cleanup(func() {
		process.Kill()
		reservation.Close()
	})
	return process
}

func TestEarlyExitIsReportedWithLog(t *testing.T) {
	t.Setenv("ROLLCALL_SERVER_NAME", "inherited")
	process := newProcess(t, "sh", "-c", `echo "name=[$ROLLCALL_SERVER_NAME] extra=[$EXTRA]"; exit 3`)
	process.Environment = []string{"EXTRA=set"}
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	err := process.WaitUntilReady(t.Context())
	if err == nil || !strings.Contains(err.Error(), "exit status 3") || !strings.Contains(err.Error(), "name=[] extra=[set]") {
		t.Errorf("error = %v, expected the exit status and the log", err)
	}
}

func TestPausedProcessStopsAndStartsAgain(t *testing.T) {
	process := newProcess(t, "sleep", "600")
	if err := errors.Join(process.Start(), process.Pause()); err != nil {
		t.Fatal(err)
	}
	firstPID := process.GetPID()
	if err := process.Start(); err == nil {
		t.Error("Start succeeded while the child was running")
	}
	if err := process.Stop(); err == nil || !strings.Contains(err.Error(), "terminated") {
		t.Errorf("Stop: error = %v, expected an exit by SIGTERM", err)
	}
	if err := process.Resume(); !errors.Is(err, ErrNotRunning) || process.GetPID() != 0 {
		t.Errorf("after Stop: Resume error = %v, PID = %d", err, process.GetPID())
	}
	if err := process.Start(); err != nil || process.GetPID() == 0 || process.GetPID() == firstPID {
		t.Errorf("second Start: error = %v, PID = %d after %d", err, process.GetPID(), firstPID)
	}
}
