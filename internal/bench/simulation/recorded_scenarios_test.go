package simulation

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rollcall/rollcall/test/slow"
)

// Each file is a random schedule that once failed, and so stays as it is when the generator changes.
func TestRecordedScenarios(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	entries, err := os.ReadDir("testdata")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		t.Run(entry.Name(), func(t *testing.T) {
			content, err := os.ReadFile(filepath.Join("testdata", entry.Name()))
			if err != nil {
				t.Fatal(err)
			}
			simulateScenarioFile(t, string(content))
		})
	}
}
