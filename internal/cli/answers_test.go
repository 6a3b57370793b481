package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
)

func TestIntegerWithALeadingZeroIsDecimal(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test --device-port 07001 --federation-port 09002")
	if content, err := os.ReadFile("rollcall.toml"); err != nil || !strings.Contains(string(content), ":7001") {
		t.Errorf("the configuration lacks port 7001: %v\n%s", err, content)
	}
	expectOutput(t, exitUsage, "room power !room:a.test @user:a.test 0x32 --as owner", "decimal")
	expectOutput(t, exitUsage, "init b.test --device-port 65536", "65536")
}

func TestLostOutputFailsTheCommand(t *testing.T) {
	reader, closed := io.Pipe()
	_ = reader.Close()
	var notices strings.Builder
	if exitCode := Run(t.Context(), []string{"version"}, &Console{Stdout: closed, Stderr: &notices}); exitCode != exitFailure || !strings.Contains(notices.String(), "closed pipe") {
		t.Errorf("the exit code is %d with %q, expected %d and the cause", exitCode, &notices, exitFailure)
	}
}

func TestCommandThatTheServerLacksNamesItsRelease(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	expectOutput(t, exitFailure, "quarantine list --admin-token t --server "+server.URL, "release lacks this command")
}

func TestCheckRefusesOnePortForTwoListeners(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test")
	editFile(t, "rollcall.toml", func(content string) string { return strings.ReplaceAll(content, ":8448", ":8443") })
	expectOutput(t, exitFailure, "config check", "federation.listen_address", "devices.listen_address")
}
