package simulation

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P1, P6: the markers show that the disks are old, and only an unreachable mirror has the last join.
func TestNodesThatWereRolledBackWithoutARebootWaitForEveryMirror(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes {
			f.requireNoError(node.CopyData(0))
		}
		f.Servers[serverC].Crash()
		joiner := f.joinNode(1, "joiner")
		f.Servers[serverB].Crash()
		for _, node := range f.nodes {
			node.Crash()
			f.requireNoError(node.RestoreData(0))
		}
		for _, server := range append(f.nodes[:len(f.nodes):len(f.nodes)], f.Servers[serverC]) {
			f.requireNoError(server.Start())
		}
		time.Sleep(9 * time.Second)
		rooms := f.newNodeServices(1, f.issueToken(serverA, creatorName)).Rooms
		if roster, err := rooms.GetRoster(f.Context(), &pb.GetRosterRequest{RoomId: f.roomID}); err == nil {
			t.Errorf("GetRoster returned %d entries while a mirror was down, expected a refusal", len(roster.Entries))
		}
		f.requireNoError(f.Servers[serverB].Start())
		f.waitUntil(30*time.Second, verifyDevices(append(f.devices, joiner)...))
	})
}
