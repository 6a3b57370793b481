package replication

import (
	"testing"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// testGrants implements Grants for a room with a stage.
type testGrants map[uint64]*pb.SignedEvent

func (testGrants) ListOwnGrants() []*pb.SignedEvent                  { return nil }
func (testGrants) ListGrantPrefixes() []uint64                       { return nil }
func (g testGrants) FindGrantByPrefix(prefix uint64) *pb.SignedEvent { return g[prefix] }
func (testGrants) HasStage() bool                                    { return true }

// moderatedHistory has a moderator on server d.
type moderatedHistory struct{ *transcript }

func (moderatedHistory) HasModerator(serverName string) bool { return serverName == "d" }

func newGrantTranscript(t *testing.T, protocolVersion uint32) *transcript {
	s := newTranscript(t, "a", "b", "c")
	s.room.Grants, s.room.history = testGrants{}, moderatedHistory{s}
	s.EnsurePeer("b").ProtocolVersion, s.EnsurePeer("c").ProtocolVersion = &protocolVersion, new(uint32(grantProtocolVersion))
	s.expectLines("to b: summary request, renewal", "to c: summary request, renewal")
	return s
}

func (s *transcript) expectControlProgress(expected roomsync.Progress) {
	s.t.Helper()
	if actual := s.room.GetControlProgress(nil); actual != expected {
		s.t.Fatalf("the progress is %d, expected %d", actual, expected)
	}
}

func TestOfferedGrantIsAwaitedAndFetchedFromOnePeerAtATime(t *testing.T) {
	s := newGrantTranscript(t, grantProtocolVersion)
	for _, name := range []string{"b", "c"} {
		GrantExchange{s.Machine}.HandleGrantMessage(s.room.FindOrigin(name), &pb.GrantMessage{OfferedPrefixes: []uint64{7}}, nil)
		s.receiveSummary(name, &pb.RoomSummary{IsAnswer: true})
	}
	s.expectLines("to b: grants, renewal")
	s.advanceTime(fetchTimeout - tickInterval)
	s.expectLines()
	s.advanceTime(tickInterval)
	s.expectLines("to c: grants, renewal")
	s.expectControlProgress(roomsync.Fetching)
	GrantExchange{s.Machine}.HandleGrantMessage(s.room.FindOrigin("c"), &pb.GrantMessage{IsAnswer: true}, map[uint64]bool{7: true})
	s.expectControlProgress(roomsync.Complete)
}

func TestModeratorsCallHistoryIsAwaitedOnlyWithoutAnOfferingPeer(t *testing.T) {
	s, callEvent := newGrantTranscript(t, grantProtocolVersion-1), newEvent("d", 1)
	callEvent.Stream.Class = event.ClassCall
	s.receiveSummary("b", &pb.RoomSummary{IsAnswer: true}, callEvent)
	s.expectControlProgress(roomsync.Fetching)
	s.receiveSummary("c", &pb.RoomSummary{IsAnswer: true}, callEvent)
	s.expectControlProgress(roomsync.Complete)
}
