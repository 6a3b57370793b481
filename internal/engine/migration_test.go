package engine

import (
	"bytes"
	"compress/gzip"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// testdata/format1 has the backups that the last build of store format 1 wrote for two servers with one
// room. Each server ran twice, and has @u in the call and a @leaver who left it. Server a banned
// @banned:b, and then, cut off from b, @leaver:b.
const (
	format1RoomID     = "!HfpmAfDVrpJOwCkH5BQf0Ysu6wS62zZRD93YhXYZLeQ:a"
	format1EventCount = 19
)

func TestDatabasesOfFormat1OpenWholeAndConverge(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		var devices []*testDevice
		for _, name := range abc[:2] {
			server := f.servers[name]
			server.crash()
			server.disk = vfs.NewCrashableMem()
			archive := must(gzip.NewReader(bytes.NewReader(must(os.ReadFile("testdata/format1/" + name + ".tar.gz")))))
			must(0, store.Restore(store.Options{Directory: "/data", FS: server.disk}, archive))
			server.start()
			device := &testDevice{server: server, userID: server.getUserID("u"), roomID: format1RoomID, publicKey: bytes.Repeat([]byte{1}, 32), additions: make(map[string]int)}
			device.connect(true)
			devices = append(devices, device)
		}
		time.Sleep(10 * time.Second)
		// Server c computes its digests from the events, so no renewal applies if a migrated one is wrong.
		devices = append(devices, f.servers["c"].join("u", format1RoomID))
		time.Sleep(limits.EntryTTL + time.Second)

		f.expectRoster(format1RoomID, abc, "@u:a", "@u:b", "@u:c")
		f.expectSameView(devices...)
		for name, server := range f.servers {
			// @u:c added a room join and a call entry.
			if count := len(server.listHistory(format1RoomID)); count != format1EventCount+2 {
				t.Errorf("%s has %d events, expected %d", name, count, format1EventCount+2)
			}
			for _, userID := range []string{"@banned:b", "@leaver:b"} {
				membership := inspectRoom(server, format1RoomID, func(r *room) pb.RoomMembership { return r.control.GetMembership(userID) })
				if membership != pb.RoomMembership_ROOM_MEMBERSHIP_BAN {
					t.Errorf("membership of %s on %s is %v, expected a ban", userID, name, membership)
				}
			}
		}
	})
}
