package cli

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// runCommand runs a command whose arguments are separated by spaces, and returns both its outputs.
func runCommand(t *testing.T, expectedExitCode int, commandLine string) string {
	t.Helper()
	var output strings.Builder
	console := &Console{Stdin: strings.NewReader(""), Stdout: &output, Stderr: &output, Version: "v1.2.3"}
	if exitCode := Run(t.Context(), strings.Fields(commandLine), console); exitCode != expectedExitCode {
		t.Fatalf("rollcall %s: exit code %d, expected %d:\n%s", commandLine, exitCode, expectedExitCode, &output)
	}
	return strings.TrimSpace(output.String())
}

func TestJSONOutputEscapesTerminalControls(t *testing.T) {
	var output bytes.Buffer
	room, decoded := &pb.GetRoomResponse{Name: "é\u009b2J\u202e\x7f\U000e0001"}, &pb.GetRoomResponse{}
	if err := errors.Join((&Console{Stdout: &output}).printMessage(room), protojson.Unmarshal(output.Bytes(), decoded)); err != nil {
		t.Fatal(err)
	}
	if bytes.ContainsAny(output.Bytes(), "\u009b\u202e\x7f\U000e0001") || decoded.Name != room.Name {
		t.Errorf("the output is %q, expected the same name without raw control characters", &output)
	}
}

func expectOutput(t *testing.T, expectedExitCode int, commandLine string, expectedParts ...string) {
	t.Helper()
	output := runCommand(t, expectedExitCode, commandLine)
	for _, expected := range expectedParts {
		if !strings.Contains(output, expected) {
			t.Errorf("rollcall %s: the output lacks %q:\n%s", commandLine, expected, output)
		}
	}
}

func editFile(t *testing.T, path string, edit func(content string) string) {
	t.Helper()
	content, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, []byte(edit(string(content))), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// findSuggestedCommand returns the arguments of the printed rollcall command that starts with prefix.
func findSuggestedCommand(t *testing.T, output, prefix string) string {
	t.Helper()
	for line := range strings.Lines(output) {
		if arguments, ok := strings.CutPrefix(strings.TrimSpace(line), "rollcall "); ok && strings.HasPrefix(arguments, prefix) {
			return arguments
		}
	}
	t.Fatalf("no command starts with %q in:\n%s", prefix, output)
	return ""
}

func TestInitCreatesValidServerAndReplacesNoFile(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test -o 市役所")
	expectOutput(t, 0, "config check -c 市役所/rollcall.toml", "a.test is valid")
	for _, name := range []string{"rollcall.key", "authority.key", "certificate.key"} {
		if info, err := os.Stat(filepath.Join("市役所", name)); err != nil || info.Mode() != 0o600 {
			t.Errorf("%s: %v, error = %v; expected mode 0600", name, info, err)
		}
	}
	publicKey := runCommand(t, 0, "key show -c 市役所/rollcall.toml")
	expectOutput(t, 1, "init a.test -o 市役所", "rollcall.key already exists")
	expectOutput(t, 0, "key show -c 市役所/rollcall.toml", publicKey)
}

func TestInvalidInitWritesNoFile(t *testing.T) {
	t.Chdir(t.TempDir())
	expectOutput(t, 1, "init City_Hall", "server name")
	expectOutput(t, 1, "init a.test --device-port 8448", "both 8448")
	expectOutput(t, 1, "init a.test --certificate-file missing.pem --private-key-file missing.key", "missing.pem")
	expectOutput(t, 2, "init a.test --authority short", "32 bytes in base64")
	if entries, err := os.ReadDir("."); err != nil || len(entries) != 0 {
		t.Errorf("the directory holds %v, error = %v", entries, err)
	}
}

func TestDirectoryEditsFollowPrintedCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	lines := strings.Split(runCommand(t, 0, "directory create"), "\n")
	addCommand := findSuggestedCommand(t, runCommand(t, 0, "init b.test --behind-proxy --authority "+lines[len(lines)-1]), "directory add")
	expectOutput(t, 1, "config check", "unknown server")
	runCommand(t, 0, addCommand)
	runCommand(t, 0, "config check")
	expectOutput(t, 1, addCommand, "b.test")

	runCommand(t, 0, findSuggestedCommand(t, runCommand(t, 0, "key rotate"), "directory rotate-key"))
	runCommand(t, 0, "directory set-address b.test other.test:9000")
	runCommand(t, 0, "config check")
	expectOutput(t, 0, "directory show", "version    4", "other.test:9000", runCommand(t, 0, "key show"))

	runCommand(t, 0, "directory revoke b.test")
	expectOutput(t, 1, "config check", "revoked")
}

func TestDirectoryEditRefusesAlteredFileAndForeignAuthority(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test")
	runCommand(t, 0, "directory create -f other.toml --authority-key other.key")
	expectOutput(t, 1, "directory revoke a.test --authority-key other.key", "signed by authority")
	expectOutput(t, 1, "directory create", "already exists")
	editFile(t, "directory.toml", func(content string) string { return strings.Replace(content, ":8448", ":8449", 1) })
	expectOutput(t, 1, "directory revoke a.test", "changed after signing")
}

func TestFilesSavedOnWindowsLoadLikeCleanOnes(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test")
	expectedConfig, expectedDirectory := runCommand(t, 0, "config check --print"), runCommand(t, 0, "directory show")
	for _, path := range []string{"rollcall.toml", "rollcall.key", "directory.toml", "authority.key", "certificate.pem", "certificate.key"} {
		editFile(t, path, func(content string) string { return "\ufeff" + strings.ReplaceAll(content, "\n", " \r\n") })
	}
	expectOutput(t, 0, "config check --print", expectedConfig)
	expectOutput(t, 0, "directory show", expectedDirectory)
	runCommand(t, 0, "directory revoke a.test")
}

func TestMistakesNameTheirCause(t *testing.T) {
	t.Chdir(t.TempDir())
	expectOutput(t, 1, "status", "rollcall.toml", "--server")
	runCommand(t, 0, "init a.test")
	expectOutput(t, 2, "token", "either a user or --admin")
	expectOutput(t, 2, "cluster --port 65533", "--port must be at most 65532")
	expectOutput(t, 2, "cluster --servers 0", "--servers must be 1 to")
	expectOutput(t, 2, "cluster --servers 201", "--servers must be 1 to")
	expectOutput(t, 1, "token @alice:b.test", `belongs to server "b.test"`)
	expectOutput(t, 1, "room create", "--token")
	expectOutput(t, 1, "status --server https://b.test", "--server needs --admin-token")
	expectOutput(t, 1, "status --server http://b.test --admin-token secret", "expected an https URL")
	expectOutput(t, 1, "restore rollcall.toml", "not empty")
	editFile(t, "rollcall.toml", func(content string) string { return "\nserver_nme = 'a.test'\n" + content })
	expectOutput(t, 1, "config check", "rollcall.toml:2", "server_nme")
}

func TestVersionIsPrinted(t *testing.T) {
	expectOutput(t, 0, "version", "rollcall v1.2.3")
	expectOutput(t, 0, "--version", "rollcall v1.2.3")
}

func TestOverrideOfAnUnlistedServerFailsTheCheck(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test")
	t.Setenv("ROLLCALL_FEDERATION_ADDRESS_OVERRIDES", "a.test=127.0.0.1:1")
	runCommand(t, 0, "config check")
	t.Setenv("ROLLCALL_FEDERATION_ADDRESS_OVERRIDES", "a.tset=127.0.0.1:1")
	expectOutput(t, 1, "config check", `names the server "a.tset"`)
}

func TestEveryCommandHasHelpAndIsDocumented(t *testing.T) {
	manual, err := os.ReadFile("../../docs/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range kong.Must(&commands{}).Model.Leaves(true) {
		path := command.Path()
		expectOutput(t, 0, path+" --help", "Usage: rollcall "+path)
		expectedParts := []string{"`" + path}
		for _, flag := range slices.Concat(command.AllFlags(true)...) {
			expectedParts = append(expectedParts, "--"+flag.Name)
		}
		for _, expected := range expectedParts {
			if !bytes.Contains(manual, []byte(expected)) {
				t.Errorf("docs/cli.md lacks %q of command %q", expected, path)
			}
		}
	}
}

func TestInitRecreatesOnlyMissingDatabase(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test")
	runCommand(t, 1, "init a.test --database-only")
	if err := os.RemoveAll("data"); err != nil {
		t.Fatal(err)
	}
	expectOutput(t, 0, "config check", "no readable database")
	expectOutput(t, 1, "init b.test --database-only", `configures server "a.test"`)
	runCommand(t, 0, "init a.test --database-only")
	if output := runCommand(t, 0, "config check"); strings.Contains(output, "Warning") {
		t.Errorf("config check still warns: %s", output)
	}
	if err := errors.Join(os.RemoveAll("data"), os.Rename("rollcall.toml", "server.toml")); err != nil {
		t.Fatal(err)
	}
	runCommand(t, 0, "init a.test --database-only --config server.toml")
	t.Setenv("ROLLCALL_CONFIG", "server.toml")
	expectOutput(t, 1, "init b.test --database-only", `server.toml configures server "a.test"`)
	expectOutput(t, 1, "init a.test --database-only -o other", "other/rollcall.toml")
}
