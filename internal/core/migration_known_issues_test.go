//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRepetitionOfRelease03UndoesNoUnban(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.keepRoomVersion2()
		a, b, roomID := f.servers["a"], f.servers["b"], f.createForkableRoom()
		repetition := newBan("@senior:b", "@troll:b")
		repetition.RepeatedEvent = must(b.engine.ChangeMember(f.t.Context(), roomID, "@senior:b", "@troll:b", requests.ActionBan, "")).EventId
		time.Sleep(time.Second)
		a.enableMigration()
		b.isolate()
		b.commitBody(roomID, repetition)
		time.Sleep(15 * time.Second)
		a.applyMemberAction("owner", roomID, "@troll:b", requests.ActionUnban)
		f.healAll()
		a.expectMembership(roomID, "@troll:b", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
	})
}
