package rooms

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const reviewedCreator, reviewedAttendee = "@creator:a", "@attendee:a"

// reviewStoredRoom returns the review of a public room with an entry of userID, which bodies follow.
func reviewStoredRoom(t *testing.T, userID string, bodies ...*pb.Event) preload.Review {
	requireSuccess := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	opened, err := store.Open(store.Options{Directory: "/data", FS: vfs.NewMem()})
	requireSuccess(err)
	defer opened.Close()
	batch, key := opened.NewBatch(), make([]byte, event.PublicKeySize)
	var head *event.Event
	var sequence uint64
	for _, body := range slices.Concat([]*pb.Event{
		{Sender: reviewedCreator, Content: &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: event.RoomVersion4}}},
		event.NewMemberBody(reviewedCreator, reviewedCreator, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""),
		{Sender: reviewedCreator, Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC}}},
		event.NewMemberBody(event.FormatServerUserID("a"), event.FormatServerUserID("a"), pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""),
		{Sender: userID, Content: &pb.Event_CallEntry{CallEntry: &pb.CallEntry{
			DeviceId: "device", PublicKey: key, IdentityKey: key, IdentitySignature: slices.Concat(key, key), EnforcesStage: true,
			TtlMs: uint32(limits.EntryTTL.Milliseconds()), LeaseDelayMs: uint32(limits.LeaseDelay.Milliseconds()),
		}}},
	}, bodies) {
		sequence++
		body.Origin, body.Incarnation, body.Sequence = "a", make([]byte, len(event.Incarnation{})), sequence
		if head != nil {
			body.RoomId, body.ControlParents = head.RoomID, [][]byte{head.ID[:]}
		}
		added, err := event.Decode(&pb.SignedEvent{Body: wire.Encode(body)})
		requireSuccess(err)
		if body.GetCallEntry() != nil {
			batch.PutLiveEntry(store.HashRoomID(added.RoomID), added)
		} else {
			batch.PutEvent(store.HashRoomID(added.RoomID), added)
			head = added
		}
	}
	batch.PutPosition(store.HashRoomID(head.RoomID), &stream.Position{Stream: event.Stream{Origin: "a"}, Complete: sequence})
	batch.SetRoomActive(head.RoomID, true)
	requireSuccess(opened.Apply(batch))
	loader := preload.Start(graph.Options{ServerName: "a", Store: opened, Clock: clock.NewRuntime()}, ReviewPreloaded)
	time.Sleep(2 * time.Second)
	preloaded := loader.Stop()
	defer preloaded.Pool.Close()
	return preloaded.ByID[head.RoomID].Prepared.Review
}

func TestReviewAdmitsOnlyEntriesThatNothingCanExclude(t *testing.T) {
	ban := event.NewMemberBody(reviewedCreator, reviewedAttendee, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
	lock := &pb.Event{Sender: reviewedCreator, Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_INVITE}}}
	promotion := &pb.Event{Sender: reviewedCreator, Intent: pb.Intent_INTENT_PROMOTE, IntentUserId: []byte(reviewedAttendee), Content: &pb.Event_PowerLevels{PowerLevels: &pb.PowerLevels{Users: map[string]int64{reviewedAttendee: roomgraph.ModeratorLevel}}}}
	for name, test := range map[string]struct {
		userID                                string
		bodies                                []*pb.Event
		admitsEveryEntry, hasJoinedModerators bool
	}{
		"member":    {reviewedCreator, nil, true, true},
		"attendee":  {reviewedAttendee, nil, true, true},
		"banned":    {reviewedAttendee, []*pb.Event{ban}, false, true},
		"locked":    {reviewedAttendee, []*pb.Event{lock}, false, true},
		"moderator": {reviewedAttendee, []*pb.Event{promotion}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if review := reviewStoredRoom(t, test.userID, test.bodies...); review.AdmitsEveryEntry != test.admitsEveryEntry || review.HasJoinedModerators != test.hasJoinedModerators {
					t.Errorf("the review is %+v, expected AdmitsEveryEntry %v and HasJoinedModerators %v", review, test.admitsEveryEntry, test.hasJoinedModerators)
				}
			})
		})
	}
}
