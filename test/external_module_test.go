package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const modulePath = "github.com/rollcall/rollcall"

func runTool(t *testing.T, directory string, environment []string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env = directory, append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
	return strings.TrimSpace(string(output))
}

// publishWorkingTree returns the URL of a new git repository that has the working tree as version.
func publishWorkingTree(t *testing.T, version string) string {
	t.Helper()
	repository := t.TempDir()
	runTool(t, repository, nil, "git", "init", "--bare")
	for _, arguments := range [][]string{{"add", "--all"}, {"commit", "--message", version}, {"tag", version}} {
		git := []string{"git", "--git-dir", repository, "--work-tree", ".", "-c", "user.name=Test", "-c", "user.email=test@example.test"}
		runTool(t, "..", nil, append(git, arguments...)...)
	}
	return "file://" + repository
}

func TestAnotherModuleRunsExampleFromGitURL(t *testing.T) {
	if os.Getenv("ROLLCALL_TEST_EXTERNAL_MODULE") == "" {
		t.Skip("needs git and the Go module proxy; set ROLLCALL_TEST_EXTERNAL_MODULE=1")
	}
	t.Parallel()
	const version = "v0.0.1"
	environment := []string{
		"GOPRIVATE=" + modulePath,
		"GIT_ALLOW_PROTOCOL=file",
		"GIT_CONFIG_COUNT=1",
		"GIT_CONFIG_KEY_0=url." + publishWorkingTree(t, version) + ".insteadOf",
		"GIT_CONFIG_VALUE_0=https://" + modulePath,
		// A separate module cache keeps this version out of the user's, which serves the dependencies.
		"GOMODCACHE=" + t.TempDir(),
		"GOFLAGS=-modcacherw -trimpath",
		"GOPROXY=file://" + runTool(t, ".", nil, "go", "env", "GOMODCACHE") + "/cache/download," + runTool(t, ".", nil, "go", "env", "GOPROXY"),
	}
	application := t.TempDir()
	for name, source := range map[string]string{"main.go": "../client/example/main.go", "go.sum": "../go.sum"} {
		requireSuccess(t, os.WriteFile(filepath.Join(application, name), []byte(readFile(t, source)), 0o644))
	}
	runTool(t, application, environment, "go", "mod", "init", "example.test/application")
	runTool(t, application, environment, "go", "get", modulePath+"/client@"+version)
	runTool(t, application, environment, "go", "build", "-o", "application")
	installed := t.TempDir()
	runTool(t, installed, append(environment, "GOBIN="+installed), "go", "install", modulePath+"/cmd/rollcall@"+version)
	requireSuccess(t, checkContains(runTool(t, installed, nil, "./rollcall", "--version"), "rollcall "+version))

	federation := launchFederation(t, 2)
	roomID := newServerShell(t, federation.Servers[0]).runCommand("room", "create", "--public", "--as", "owner")
	home := federation.Servers[1]
	output := runTool(t, application, []string{
		"ROLLCALL_SERVER=" + home.URL,
		"ROLLCALL_TOKEN=" + newServerShell(t, home).runCommand("token", "developer"),
		"ROLLCALL_ROOM=" + roomID,
		"SSL_CERT_FILE=" + federation.CAFile,
	}, "./application")
	requireSuccess(t, checkContains(output, `phone decrypted "hello"`))

	t.Log("The guide's snippet joins, encrypts and leaves.")
	requireSuccess(t, os.WriteFile(filepath.Join(application, "main.go"), []byte(wrapGuideSnippet(t, home.URL)), 0o644))
	runTool(t, application, environment, "go", "build", "-o", "application")
	runTool(t, application, []string{"SSL_CERT_FILE=" + federation.CAFile}, "./application", newServerShell(t, home).runCommand("token", "developer"), roomID)
}

// wrapGuideSnippet returns a program that runs the guide's Go code, and fails at each error but that of Decrypt, which gets no frame.
func wrapGuideSnippet(t *testing.T, serverURL string) string {
	snippets := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(readFile(t, "../docs/developer-guide.md"), -1)
	if len(snippets) != 1 {
		t.Fatalf("the guide has %d Go snippets, expected 1", len(snippets))
	}
	body := strings.Replace(snippets[0][1], "https://north.example:8443", serverURL, 1)
	body = regexp.MustCompile(`(?m)^(\}\)|call, err .*|frame, err .*|_, err .*)$`).ReplaceAllString(body, "$1\nif err != nil { panic(err) }")
	return fmt.Sprintf(`package main

import ("context"; "os"; %q)

func main() {
	ctx, token, roomID, media, otherFrame := context.Background(), os.Args[1], os.Args[2], []byte("hello"), client.Frame{}
	%s
	if len(frame.Data) == 0 { panic("the frame is empty") }
}
`, modulePath+"/client", body)
}
