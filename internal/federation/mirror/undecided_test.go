package mirror

import (
	"errors"
	"testing"

	"github.com/rollcall/rollcall/internal/store"
)

// detachWithUndecidedRecords stops name, and returns a function that gives it the disk of a node that was detached now,
// with payloads beyond its commit index.
func (f *testFederation) detachWithUndecidedRecords(name string, payloads ...string) (replaceDisk func()) {
	s := f.servers[name]
	disk := f.copyDisk(name)
	detached, err := store.Open(store.Options{Directory: "/store", FS: disk})
	requireNoError(f.t, err)
	view, overlay := detached.NewOverlay(nil)
	for _, payload := range payloads {
		batch := view.NewBatch()
		s.Append(batch, []byte(payload))
		requireNoError(f.t, view.Apply(batch))
	}
	f.crash(name)
	batch := detached.NewBatch()
	for _, entry := range overlay.TakeEntries() {
		_, err := batch.PutUndecidedEntry(entry)
		requireNoError(f.t, err)
	}
	batch.RequireRestore()
	requireNoError(f.t, errors.Join(detached.Apply(batch), detached.Sync(), detached.Close()))
	return func() { f.replaceDisk(name, disk) }
}

func TestUndecidedRecordsAreReplayedUnlessALaterSegmentLacksThem(t *testing.T) {
	for name, test := range map[string]struct {
		serverCount                  int
		beginsSegment, hasNextLeader bool
		expected                     []string
	}{
		"no mirror":                      {serverCount: 1, expected: []string{"ban", "kick"}},
		"no later segment":               {serverCount: 3, expected: []string{"ban", "kick"}},
		"later segment":                  {serverCount: 3, hasNextLeader: true, expected: []string{"unban"}},
		"new segment":                    {serverCount: 3, beginsSegment: true, expected: []string{"ban", "kick"}},
		"other segment with equal depth": {serverCount: 3, beginsSegment: true, hasNextLeader: true, expected: []string{"unban"}},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, test.serverCount, func(f *testFederation) {
				f.commit("a", "1")
				if test.beginsSegment {
					f.restart("a")
				}
				replaceDisk := f.detachWithUndecidedRecords("a", "ban", "kick")
				if test.hasNextLeader {
					f.restart("a")
					f.commitMirrored("a", "unban")
				}
				replaceDisk()
				f.restart("a")
				f.requireReplayed("a", test.expected...)
				if runs, err := f.servers["a"].store.ReadUndecidedRuns(); len(runs) > 0 || err != nil {
					t.Errorf("ReadUndecidedRuns returned %d runs and %v after the recovery, expected none", len(runs), err)
				}
				if test.serverCount > 1 {
					f.commitMirrored("a", "2")
					f.wipe("a")
					f.restart("a")
					f.requireReplayed("a", append(append([]string{"1"}, test.expected...), "2")...)
				}
			})
		})
	}
}
