package driver

import (
	"testing"

	"github.com/rollcall/rollcall/internal/bench/plan"
)

// A disk loss can undo a join that had one copy, and the final comparison then could not read the room.
func TestReaderIsAUserWhoseJoinWasMirrored(t *testing.T) {
	const server = 1
	played := &call{Call: &plan.Call{}, script: &plan.Script{}}
	played.Servers = []int{0, server}
	played.Slots = []plan.Slot{{Server: server}}
	for user := range 3 {
		played.script.Devices = append(played.script.Devices, plan.Device{User: user})
	}
	for mirroredUser := range 3 {
		checker := &callChecker{call: played, users: map[int]userState{}}
		for user := range 3 {
			checker.users[user] = userState{hasJoined: true, isJoinMirrored: user == mirroredUser}
		}
		actual, _ := checker.findReader(server)
		if expected := played.formatLocalpart(mirroredUser); actual != expected {
			t.Errorf("the reader is %q, expected %q", actual, expected)
		}
	}
}
