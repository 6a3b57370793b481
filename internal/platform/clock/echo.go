package clock

import pb "github.com/rollcall/rollcall/proto/rollcall/v1"

// rateErrorDivisor bounds the rate difference of two clocks to one part in this many.
const rateErrorDivisor = 1000

// Echo dates the messages of one connection. It is not safe for concurrent use.
type Echo struct {
	// openedAt bounds every message, because none was written before the connection existed.
	openedAt Time
	// The best sample: the peer's clock read at least peerTime when ours read localTime.
	peerTime, localTime Time
	// latest is the dating of the latest message. It dates the later ones of a peer that does not read,
	// and so has nothing to echo.
	latest Dating
}

// NewEcho returns the Echo of a connection whose handshake began no earlier than openedAt.
func NewEcho(openedAt Time) Echo { return Echo{openedAt: openedAt} }

// CreateStamp returns the stamp of a message written at now.
func (e *Echo) CreateStamp(now Time) *pb.Stamp {
	return &pb.Stamp{SentAtUs: int64(now), NotBeforeUs: int64(e.BoundPeerTime(now))}
}

// ObserveStamp dates a message that was read at now, and keeps its sample if that gives a later
// bound than the previous one. Keeping the latest sample instead would age punctual messages
// behind a slow link in the other direction.
func (e *Echo) ObserveStamp(stamp *pb.Stamp, now Time) Dating {
	sentAt := Time(stamp.GetSentAtUs())
	if sentAt > e.BoundPeerTime(now) {
		e.peerTime, e.localTime = sentAt, now
	}
	dating := Dating{WrittenAt: min(max(Time(stamp.GetNotBeforeUs()), e.openedAt), now), PeerSentAt: sentAt}
	if sentAt <= e.latest.PeerSentAt {
		return dating
	}
	if e.latest.PeerSentAt > 0 {
		elapsed := sentAt - e.latest.PeerSentAt
		// The discount is rounded up, because its errors add up from message to message.
		dating.WrittenAt = max(dating.WrittenAt, e.latest.WrittenAt+min(elapsed-elapsed/rateErrorDivisor-1, now-e.latest.WrittenAt))
	}
	e.latest = dating
	return dating
}

// BoundPeerTime returns a lower bound of the peer's clock at now, or zero before the first sample.
func (e *Echo) BoundPeerTime(now Time) Time {
	if e.peerTime == 0 {
		return 0
	}
	elapsed := now - e.localTime
	return e.peerTime + elapsed - elapsed/rateErrorDivisor
}

// Dating places one message on both clocks.
type Dating struct {
	// WrittenAt is a lower bound, on the local clock, of when the message was written.
	WrittenAt Time
	// PeerSentAt is that instant on the peer's clock.
	PeerSentAt Time
}

// ConvertTime returns a lower bound, on the local clock, of an instant that the message states on
// the peer's clock. It maps zero, and anything too old to represent, to zero.
func (d Dating) ConvertTime(peerTime Time) Time {
	if peerTime <= 0 {
		return 0
	}
	age := d.PeerSentAt - min(peerTime, d.PeerSentAt)
	if age >= d.WrittenAt {
		return 0
	}
	return max(d.WrittenAt-age-age/rateErrorDivisor, 0)
}
