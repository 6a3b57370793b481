package call

import (
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// oneDeferredRoom implements DeferredRooms and LeaseReplica for the room of a transcript.
type oneDeferredRoom struct {
	noDeferredRooms
	machine   *Machine
	isAdopted bool
}

func (d *oneDeferredRoom) Has(string) bool                                   { return !d.isAdopted }
func (*oneDeferredRoom) Count() int                                          { return 1 }
func (*oneDeferredRoom) FindKeepAlive(event.MembershipID) (clock.Time, bool) { return 0, false }
func (*oneDeferredRoom) CountLeases() int                                    { return 0 }

func (d *oneDeferredRoom) Adopt(adoptedID string) {
	d.isAdopted = true
	resumeDeferredJoins(d.machine, adoptedID)
}

// startTakeover returns a transcript whose room has a member on session 1, and is deferred.
func startTakeover(t *testing.T) (*transcript, *oneDeferredRoom) {
	s := newTranscript(t, 10)
	s.sendJoin(1, 1, false)
	s.expectLines("commit entry @u1:a key 1", "to 1: attached")
	deferred := &oneDeferredRoom{machine: s.Machine}
	s.options.Deferred, s.options.LeaseReplica, s.options.StartedAt = deferred, deferred, s.now
	return s, deferred
}

func TestResumeWithoutAnEarlyAnswerAdoptsItsRoom(t *testing.T) {
	s, _ := startTakeover(t)
	s.sendJoin(11, 1, true)
	s.expectLines("to 1: detached", "to 1: closed", "to 11: attached")
}

// unchangedRoom is a oneDeferredRoom that the edge has unchanged, with a running lease.
type unchangedRoom struct{ *oneDeferredRoom }

func (unchangedRoom) Classify(string, *pb.BatchPosition) RoomStatus         { return RoomUnchanged }
func (unchangedRoom) CountRemoteEntries(string) int                         { return 0 }
func (unchangedRoom) FindEntry(string, event.MembershipID) (event.ID, bool) { return event.ID{}, true }
func (r unchangedRoom) FindKeepAlive(event.MembershipID) (clock.Time, bool) {
	return r.machine.now, true
}

func TestResumeIsAnsweredEarlyForAsLongAsItsRoomIsDeferred(t *testing.T) {
	s, deferred := startTakeover(t)
	s.options.Deferred, s.options.LeaseReplica = unchangedRoom{deferred}, unchangedRoom{deferred}
	s.edge.digests = &pb.RosterDigests{Sums: map[string]uint64{roomID: 0}}
	s.SetTime(s.now.Add(limits.ConvergenceTimeout))
	s.sendJoin(11, 1, true)
	if s.expectLines("to 11: attached"); deferred.isAdopted {
		t.Error("the resume has adopted its room")
	}
}
