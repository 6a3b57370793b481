package call

import (
	"cmp"
	"errors"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// joinState is the progress of a Join. A join that creates a membership passes through
//
//	queued -> bootstrapping -> bootstrapped -> committing -> bound -> attached
//
// One whose membership exists goes from the queue to bound. One that cannot go on yet is parked, and later queued
// again, or bound if recovery returns its membership. A join can end in any state.
type joinState uint8

const (
	// joinQueued waits in Machine.queue for its first checks.
	joinQueued joinState = iota
	// joinParked waits for a busy room, or for recovery to return its membership.
	joinParked
	// joinRetained will get no answer, or has been refused. Its keep-alives still count if recovery returns its membership (P6).
	joinRetained
	// joinDeferred is a resume that was answered early, and waits for the adoption of its room (early_resumes.go).
	joinDeferred
	// joinBootstrapping waits for HandleBootstrap.
	joinBootstrapping
	// joinBootstrapped has a current room, and waits in Machine.queue for its last checks.
	joinBootstrapped
	// joinCommitting waits for HandleRoomJoin, and then for HandleCommit.
	joinCommitting
	// joinBound has a membership, and waits for the finalisation at which its entry is shown.
	joinBound
	// joinAttached has been answered. The edge sends the session its call.
	joinAttached
	joinEnded
)

// setState is the only writer of Join.state, and keeps the machine's indexes in step with it.
func (m *Machine) setState(j *Join, state joinState) {
	s := j.session
	switch j.state {
	case joinParked, joinRetained:
		delete(m.parked, j.ID)
		ofRoom := m.parkedByRoom[j.Message.RoomId]
		if delete(ofRoom, j.ID); len(ofRoom) == 0 {
			delete(m.parkedByRoom, j.Message.RoomId)
		}
		j.awaitsRoom = false
	case joinBound, joinAttached:
		if j.state == joinAttached {
			s.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Detachment{Detachment: &pb.Detachment{}}})
		}
		if state != joinAttached {
			s.membership.session, s.membership = nil, nil // The membership and its lease go on.
		}
	}
	j.state = state
	switch state {
	case joinQueued, joinBootstrapped:
		m.queue = append(m.queue, j)
	case joinParked, joinRetained:
		if replaced := m.parked[j.ID]; replaced != nil {
			m.setState(replaced, joinEnded)
		}
		if m.parkedByRoom[j.Message.RoomId] == nil {
			m.parkedByRoom[j.Message.RoomId] = make(map[event.MembershipID]*Join)
		}
		m.parked[j.ID], m.parkedByRoom[j.Message.RoomId][j.ID] = j, j
	case joinDeferred:
		m.deferredJoins[j.Message.RoomId] = append(m.deferredJoins[j.Message.RoomId], j)
	case joinBound:
		s.membership.room.bound = append(s.membership.room.bound, j)
		m.markDirty(s.membership.room)
	case joinAttached, joinEnded:
		j.Message, j.keys = nil, nil // They are large, and a session keeps its last Join.
	}
}

// endJoin ends the session's last Join, if it has one.
func (m *Machine) endJoin(s *session) {
	if s.join != nil {
		m.setState(s.join, joinEnded)
		s.join = nil
	}
}

// failJoin parks a join that met a busy room, and refuses any other.
func (m *Machine) failJoin(j *Join, cause error) {
	if errors.Is(cause, ErrBusy) {
		m.parkJoin(j)
		j.awaitsRoom = true
		return
	}
	m.setState(j, joinEnded)
	j.session.refuseRequest(j.requestID, cause)
}

func (m *Machine) parkJoin(j *Join) {
	if parked := m.parked[j.ID]; parked != nil && parked.state == joinParked {
		if parked.hasNewerConnectionThan(j) {
			m.failJoin(j, errMoved)
			return
		}
		// The device may have kept the older connection, on which it would wait for ever.
		m.failJoin(parked, errMoved)
	}
	m.setState(j, joinParked)
}

// retainJoin refuses a join with cause, but lets it count as a keep-alive if recovery restores its membership. A
// device that got no snapshot before a crash repeats its Join without is_resume, and must keep its lease too (P6).
func (m *Machine) retainJoin(j *Join, cause error) {
	if parked := m.parked[j.ID]; parked != nil && parked.state == joinParked {
		m.failJoin(j, cause)
		return
	}
	m.setState(j, joinRetained)
	j.session.refuseRequest(j.requestID, cause)
}

// ResumeJoins queues the parked joins of a room again, or with an empty roomID all of them, oldest session first.
func (m *Machine) ResumeJoins(roomID string) {
	parked := m.parkedByRoom[roomID]
	if roomID == "" {
		parked = m.parked
	}
	m.resumeSelectedJoins(parked, func(*Join) bool { return true })
}

func (m *Machine) resumeSelectedJoins(parked map[event.MembershipID]*Join, isSelected func(*Join) bool) {
	var resumed []*Join
	for _, j := range parked {
		if j.state == joinParked && isSelected(j) {
			resumed = append(resumed, j)
		}
	}
	slices.SortFunc(resumed, func(a, b *Join) int { return cmp.Compare(a.session.number, b.session.number) })
	for _, j := range resumed {
		m.setState(j, joinQueued)
	}
}

// expireParkedJoins ends the wait for lost memberships, and forgets the retained joins that could extend no lease.
func (m *Machine) expireParkedJoins() {
	if m.recovery.IsServing() && !m.recovery.MayRecoverLostEvents(m.now) {
		m.resumeSelectedJoins(m.parked, func(j *Join) bool { return !j.awaitsRoom })
	}
	for _, j := range m.parked {
		if j.state == joinRetained && m.now.Sub(j.session.keepAliveAt) > limits.LeaseDelay {
			m.setState(j, joinEnded)
		}
	}
}
