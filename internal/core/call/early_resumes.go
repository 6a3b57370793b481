package call

import (
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The devices of the lost nodes are in nearly every room, and would have them all adopted ahead of the new joins. So a resume
// in a deferred room that its edge has unchanged is answered at once, from the stored entry and the inherited lease. Its Join
// then waits for the room, and is decided like an edge's resume: a refusal closes the connection.

// deferJoin reports whether j waits for the adoption of its room, which must be deferred. Otherwise it has the room adopted.
// No resume waits without an answer: its edge admits no join meanwhile, and its device dials again.
func deferJoin(m *Machine, j *Join) bool {
	s, roomID := j.session, j.Message.RoomId
	eventID, isEarly := findEarlyAnswer(m, j)
	if !isEarly {
		m.options.Deferred.Adopt(roomID)
		return false
	}
	s.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Attachment{Attachment: &pb.Attachment{RoomId: roomID, MembershipId: j.ID[:], RequestId: j.requestID, IsEarly: true}}})
	m.acknowledge(s, j.requestID, eventID[:], false)
	j.requestID = 0
	m.extendInheritedLease(j.ID, s.keepAliveAt, m.options.LeaseReplica)
	m.setState(j, joinDeferred)
	return true
}

func findEarlyAnswer(m *Machine, j *Join) (eventID event.ID, isEarly bool) {
	s, roomID := j.session, j.Message.RoomId
	_, isReplicated := s.edge.digests.GetSums()[roomID]
	if !j.Message.IsResume || j.isFromEdge() || !isReplicated || m.options.LeaseReplica == nil || !m.recovery.IsServing() ||
		m.options.Deferred.Classify(roomID, s.edge.digests.Position) != RoomUnchanged {
		return eventID, false
	}
	// A lease that may fire before the adoption needs the full decision.
	keepAliveAt, _ := m.options.LeaseReplica.FindKeepAlive(j.ID)
	if keepAliveAt == 0 || m.now.Sub(keepAliveAt) > limits.LeaseDelay-time.Second || m.host.CheckAccess(s.userID, s.deviceID) != nil {
		return eventID, false
	}
	// The renewal that shows a member causes no write, so the device may have a member that an unchanged replica lacks (P6).
	eventID, isFound := m.options.Deferred.FindEntry(roomID, j.ID)
	return eventID, isFound && m.options.Deferred.CountRemoteEntries(roomID) == int(s.edge.digests.RemoteMemberCounts[roomID])
}

// resumeDeferredJoins follows the adoption of a room.
func resumeDeferredJoins(m *Machine, roomID string) {
	for _, j := range m.deferredJoins[roomID] {
		if j.state == joinDeferred {
			m.setState(j, joinQueued)
		}
	}
	delete(m.deferredJoins, roomID)
}

// FindDeferredRoom returns the room for which a session's resume waits, or "".
func (edge *Edge) FindDeferredRoom(sessionNumber uint64) string {
	if s := edge.sessions[sessionNumber]; s != nil && s.join != nil && s.join.state == joinDeferred {
		return s.join.Message.RoomId
	}
	return ""
}
