package test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// The commits of the releases whose stores must open. A rolling upgrade must work from the last.
const release01, release02, release03 = "e65c586", "f104dce", "5db3917"

// buildMutex guards the releases in buildDirectory.
var buildMutex sync.Mutex

func buildPreviousRelease(t *testing.T) string {
	t.Helper()
	return buildRelease(t, release03)
}

// buildRelease returns the executable of commit, and builds it once for all tests.
func buildRelease(t *testing.T, commit string) string {
	t.Helper()
	if os.Getenv("ROLLCALL_TEST_EXTERNAL_MODULE") == "" {
		t.Skip("needs git and the Go module proxy; set ROLLCALL_TEST_EXTERNAL_MODULE=1")
	}
	buildMutex.Lock()
	defer buildMutex.Unlock()
	built := filepath.Join(buildDirectory, "rollcall-"+commit)
	if _, err := os.Stat(built); err != nil {
		source := t.TempDir()
		runTool(t, "..", nil, "git", "archive", "--output", filepath.Join(source, "source.tar"), commit)
		runTool(t, source, nil, "tar", "--extract", "--file", "source.tar")
		runTool(t, source, nil, "go", "build", "-buildvcs=false", "-o", built, "./cmd/rollcall")
	}
	return built
}
