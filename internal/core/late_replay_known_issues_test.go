//go:build knownissues

package core

import "testing"

// S5: no restore separates the two branches, and the disk that had only the second is lost too.
func TestReplayOfTwoBranchesKeepsTheLaterReinstatement(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		must(0, a.joinRoom("u", f.shareRoom("a")))
		first := a.loseRecords(func() { a.setAccess("@u:a", true) })
		second := a.loseRecords(func() { a.setAccess("@u:a", true); a.setAccess("@u:a", false) })
		if a.replayLate(append(first, second...)...); a.isAnyAccessDenied() {
			t.Error("the lost suspension has undone the later reinstatement")
		}
	})
}
