package engine

import (
	"bytes"
	"compress/gzip"
	"context"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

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

// restoreBackup restarts the server from the gzipped backup at path.
func (s *testServer) restoreBackup(path string) {
	s.crash()
	s.disk = vfs.NewCrashableMem()
	archive := must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(path)))))
	must(0, store.Restore(store.Options{Directory: "/data", FS: s.disk}, archive))
	s.start()
}

func TestDatabasesOfFormat1OpenWholeAndConverge(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		var devices []*testDevice
		for _, name := range abc[:2] {
			server := f.servers[name]
			server.restoreBackup("testdata/format1/" + name + ".tar.gz")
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

// testdata/room-version1 has a backup of server a and its answer to GetRoom, from the last build that created rooms of
// version 1. These events have no intent: a kick, an unban, a change of three levels, and a waiting kick of @waiting:a.
const (
	version1RoomID     = "!rrnB8r4cv6YhEbi3JfYF8c_ih90EhXwm8Rb2YdCXmWM:a"
	version1EventCount = 15
)

func TestRoomOfVersion1KeepsItsStateAndStaysUsable(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a, ctx, expected := f.servers["a"], context.Background(), &pb.GetRoomResponse{}
		a.restoreBackup("testdata/room-version1/a.tar.gz")
		time.Sleep(10 * time.Second)
		must(0, protojson.Unmarshal(must(os.ReadFile("testdata/room-version1/room.json")), expected))
		if actual := must(a.engine.GetRoom(ctx, version1RoomID, "@owner:a")); !proto.Equal(actual, expected) {
			t.Errorf("the room is %v, expected %v", actual, expected)
		}
		if count := len(a.listHistory(version1RoomID)); count != version1EventCount || !a.isExcluded(version1RoomID, "@waiting:a") {
			t.Errorf("the room has %d events, expected %d and the waiting kick to apply", count, version1EventCount)
		}

		must(f.servers["b"].engine.JoinRoom(ctx, version1RoomID, "@u:b"))
		must(a.engine.SetPowerLevel(ctx, version1RoomID, "@owner:a", "@u:b", 50))
		time.Sleep(time.Second)
		must(f.servers["b"].engine.ChangeMember(ctx, version1RoomID, "@u:b", "@moderator:a", ActionLeave, ""))
		time.Sleep(time.Second)
		for _, name := range abm[:2] {
			f.servers[name].expectMembership(version1RoomID, "@moderator:a", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
			f.servers[name].expectMembership(version1RoomID, "@banned:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
		}
	})
}
