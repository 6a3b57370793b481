package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/certificate"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// fetchMetrics returns the status code and the body of /metrics.
func fetchMetrics(t *testing.T, server *cluster.Server, token string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(newStepContext(t), http.MethodGet, server.URL+"/metrics", nil)
	requireSuccess(t, err)
	response, err := cluster.BearerClient{Client: server.HTTPClient, Token: token}.Do(request)
	requireSuccess(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireSuccess(t, err)
	return response.StatusCode, string(body)
}

func checkHealthMetric(t *testing.T, server *cluster.Server, check string, expectedLevel int) error {
	_, exposition := fetchMetrics(t, server, server.Secrets.AdminToken)
	if line := fmt.Sprintf("rollcall_health_check{check=%q} %d\n", check, expectedLevel); !strings.Contains(exposition, line) {
		return fmt.Errorf("%s does not export %s", server.Name, line)
	}
	return nil
}

// waitForHealthLevel waits until the metric and the log of server show check at the level 1 or 2.
func waitForHealthLevel(t *testing.T, server *cluster.Server, check string, expectedLevel int) {
	t.Helper()
	waitUntil(t, convergenceLimit, func() error { return checkHealthMetric(t, server, check, expectedLevel) })
	line := fmt.Sprintf(`level=%s msg="health check changed" check=%s`, []string{1: "WARN", 2: "ERROR"}[expectedLevel], check)
	waitUntil(t, convergenceLimit, func() error { return checkContains(readFile(t, server.LogPath), line) })
}

func restartWithConfig(t *testing.T, server *cluster.Server, change func(*config.Config)) {
	t.Helper()
	change(&server.Config)
	requireSuccess(t, server.WriteConfig())
	requireSuccess(t, server.Restart(newStepContext(t)))
}

func TestBothSidesWarnBeforeAMirrorQuotaIsFull(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	owner, holder := servers[0], servers[1]
	restartWithConfig(t, holder, func(c *config.Config) { c.Limits.MirrorQuotaMiB = 1 })
	token, err := owner.IssueToken("owner")
	requireSuccess(t, err)
	createRoom := func() (isMirrored bool) {
		response, err := owner.NewRoomClient(token).CreateRoom(t.Context(), &pb.CreateRoomRequest{Name: strings.Repeat("n", 200)})
		requireSuccess(t, err)
		return response.Receipt.IsMirrored
	}
	waitUntil(t, convergenceLimit, func() error { return checkContains(fmt.Sprint(createRoom()), "true") })
	for checkHealthMetric(t, owner, "own_log_quota", 0) == nil {
		for range 20 {
			if !createRoom() {
				t.Fatal("the mirror refused a record before any warning")
			}
		}
	}
	waitForHealthLevel(t, owner, "own_log_quota", 1)
	waitForHealthLevel(t, holder, "held_log_quota", 1)
	newServerShell(t, owner).waitForOutput("own_log_quota WARNING", "doctor")

	for isMirrored := true; isMirrored; {
		isMirrored = createRoom()
	}
	waitForHealthLevel(t, owner, "own_log_quota", 2)
	waitForHealthLevel(t, holder, "held_log_quota", 2)
	for _, server := range servers {
		newServerShell(t, server).expectFailure("is no longer mirrored", "doctor")
	}
}

func TestDirectorySpreadsAndSurvivesARestartWithAnUnwritableFile(t *testing.T) {
	t.Parallel()
	federation := launchFederation(t, 2)
	publisher, server := federation.Servers[0], federation.Servers[1]
	// The temporary file of a replacement has a longer name, which exceeds NAME_MAX. A mode would not stop root.
	restartWithConfig(t, server, func(c *config.Config) {
		path := filepath.Join(filepath.Dir(c.Federation.DirectoryFile), strings.Repeat("d", 255))
		requireSuccess(t, os.Rename(c.Federation.DirectoryFile, path))
		c.Federation.DirectoryFile = path
	})
	next, err := federation.Directory.AddServer(federation.DirectoryAuthority, directory.Server{Name: "new.test", Address: "127.0.0.1:" + reservePort(t), CurrentKey: config.GenerateSecrets().GetPublicKey()})
	requireSuccess(t, err)
	_, err = publisher.NewAdminClient().PublishDirectory(t.Context(), &pb.PublishDirectoryRequest{Directory: next.Encode()})
	requireSuccess(t, err)
	newServerShell(t, server).waitForOutput("directory version 2", "status")
	newServerShell(t, server).waitForOutput("link ok direct", "doctor", publisher.Name)

	requireSuccess(t, publisher.Pause())
	requireSuccess(t, server.Restart(newStepContext(t)))
	newServerShell(t, server).waitForOutput("directory version 2", "status")
	requireSuccess(t, publisher.Resume())
}

func TestOldCopyOfAMovedServerStopsServing(t *testing.T) {
	t.Parallel()
	federation := launchFederation(t, 3)
	servers, moved := federation.Servers, federation.Servers[1]
	call := startFederatedCall(t, servers...)

	t.Log("The server moves to another federation address. Its old machine keeps all files.")
	requireSuccess(t, moved.Stop())
	oldMachine, oldConfig := shell{t: t, directory: t.TempDir()}, moved.Config
	oldConfig.DataDirectory, oldConfig.Federation.DirectoryFile = oldMachine.resolvePath("data"), oldMachine.resolvePath("directory.toml")
	oldConfig.Devices.ListenAddress = "127.0.0.1:" + reservePort(t)
	requireSuccess(t, os.CopyFS(oldConfig.DataDirectory, os.DirFS(moved.Config.DataDirectory)))
	requireSuccess(t, os.WriteFile(oldConfig.Federation.DirectoryFile, federation.Directory.Encode(), 0o644))
	requireSuccess(t, config.Write(oldMachine.resolvePath("rollcall.toml"), oldConfig))
	newAddress := "127.0.0.1:" + reservePort(t)
	next, err := federation.Directory.ChangeAddress(federation.DirectoryAuthority, moved.Name, newAddress)
	requireSuccess(t, err)
	_, err = servers[0].NewAdminClient().PublishDirectory(t.Context(), &pb.PublishDirectoryRequest{Directory: next.Encode()})
	requireSuccess(t, err)
	restartWithConfig(t, moved, func(c *config.Config) { c.Federation.ListenAddress = newAddress })
	call.addDevice(moved, "newcomer", "phone")

	t.Log("The old machine boots again.")
	old := &cluster.Process{Name: "old copy", Command: []string{executable, "serve", "--config", oldMachine.resolvePath("rollcall.toml")}, LogPath: oldMachine.resolvePath("server.log")}
	superviseProcess(t, old)
	requireSuccess(t, old.Start())
	const cause = "another process with this server's name and key answers"
	waitUntil(t, convergenceLimit, func() error { return checkContains(readFile(t, old.LogPath), cause) })
	oldMachine.expectFailure(cause, "status")
	oldMachine.expectFailure(cause, "room", "create", "--as", "owner")
	oldMachine.expectFailure(cause, "directory", "publish")
	waitForHealthLevel(t, moved, "single_instance", 2)
	call.monitorFor(limits.ResumeGrace + 3*time.Second)
	call.addDevice(moved, "latecomer", "phone")
}

func TestLogAndStatusReportAnExpiredCertificate(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	north.waitForOutput("certificate", "status")
	expired, err := certificate.Create(certificate.Request{Seed: []byte("seed"), CommonName: "north.test", NotBefore: time.Unix(1e9, 0), NotAfter: time.Unix(1.1e9, 0)}, nil)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(north.resolvePath("certificate.pem"), expired.CertificatePEM, 0o600))
	requireSuccess(t, os.WriteFile(north.resolvePath("certificate.key"), expired.KeyPEM, 0o600))
	waitUntil(t, convergenceLimit, func() error {
		return checkContains(readFile(t, north.process.LogPath), `level=ERROR msg="health check changed" check=certificate`, "expired on 2004-11-09")
	})
	north.expectFailure("certificate.pem expired on 2004-11-09", "status")
}

func TestStatusFailsWhileTheKeyFileLacksTheCurrentKey(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	keyPath := north.resolvePath("rollcall.key")
	outdatedKeys := readFile(t, keyPath)
	north.forwardToAuthority(north.runCommand("key", "rotate"))
	currentKeys := readFile(t, keyPath)
	requireSuccess(t, os.WriteFile(keyPath, []byte(outdatedKeys), 0o600))
	north.restartServer()
	north.publishDirectory()
	waitUntil(t, convergenceLimit, func() error { return checkContains(readFile(t, north.process.LogPath), "this copy does not serve") })
	north.expectFailure("FAILED   key is not current", "status")
	north.expectFailure("until its key file has the current signing key", "room", "create", "--as", "alice")
	requireSuccess(t, os.WriteFile(keyPath, []byte(currentKeys), 0o600))
	north.waitForOutput("signing_key ok", "status")
	north.runCommand("room", "create", "--as", "alice")
}

func TestEveryMonitoredMetricExists(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the process metrics are complete on Linux only")
	}
	servers := launchFederation(t, 2).Servers
	startFederatedCall(t, servers...)
	waitUntil(t, convergenceLimit, func() error {
		_, exposition := fetchMetrics(t, servers[0], servers[0].Secrets.AdminToken)
		var errs []error
		for _, path := range []string{"../deploy/prometheus/alerts.yml", "../deploy/grafana/dashboard.json", "../docs/monitoring.md"} {
			names := regexp.MustCompile(`\b(rollcall|process)_[a-z_]+`).FindAllString(readFile(t, path), -1)
			if len(names) == 0 {
				t.Fatalf("%s names no metric", path)
			}
			for _, name := range names {
				if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(exposition) {
					errs = append(errs, fmt.Errorf("%s uses %s, which the server does not export", path, name))
				}
			}
		}
		return errors.Join(errs...)
	})
}

func TestEveryAlertIsDocumentedAndTested(t *testing.T) {
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readFile(t, "../deploy/prometheus/alerts.yml"), -1) {
		for _, path := range []string{"../docs/monitoring.md", "../deploy/prometheus/alerts_test.yml"} {
			if !strings.Contains(readFile(t, path), match[1]) {
				t.Errorf("%s lacks the alert %s", path, match[1])
			}
		}
	}
}
