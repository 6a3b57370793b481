package federation

import (
	"testing"
	"time"
)

func TestProbesPassLostNodes(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.servers[0], f.servers[1]
		f.GetHost("off").PowerOff()
		a.installVersion(mustEdit(f.directory.ChangeAddress(authority, b.name, "off:1", b.name+":2", b.name+":1")))
		waitUntil(t, "the new directory", 3*time.Second, func() bool { return b.options.Directory.Get().GetVersion() == 2 })
		for index := range 3 {
			if _, isKnown := a.ReadWallTime(t.Context(), b.name); !isKnown {
				t.Errorf("probe %d has not read the wall time", index)
			}
		}
	})
}
