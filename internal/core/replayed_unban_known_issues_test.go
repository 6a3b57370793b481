//go:build knownissues

package core

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
)

// The user is banned both before and after the replay.
func TestLateReplayEnforcesNoSupersededUnban(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a")
		a.applyMemberAction("owner", roomID, "@u:a", requests.ActionBan)
		backup := a.copyDisk()
		var records [][]byte
		a.crash()
		a.observeLogRecord = func(payload []byte) { records = append(records, slices.Clone(payload)) }
		a.start()
		time.Sleep(time.Minute)
		a.applyMemberAction("owner", roomID, "@u:a", requests.ActionUnban)
		banIndex := len(records)
		a.applyMemberAction("owner", roomID, "@u:a", requests.ActionBan)
		a.crash()
		a.disk, a.observeLogRecord = backup, nil
		a.start()
		time.Sleep(time.Minute)
		if a.joinRoom("u", roomID) == nil {
			t.Fatal("the backup lacks the first ban")
		}
		must(0, a.engine.DeferRules(true, true))
		must(0, a.engine.Replay(records[:banIndex]...))
		if a.joinRoom("u", roomID) == nil {
			t.Error("the banned user joined the room during the replay")
		}
		must(0, a.engine.Replay(records[banIndex:]...))
		must(0, a.engine.DeferRules(false, false))
	})
}
