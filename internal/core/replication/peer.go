package replication

import (
	"iter"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// frameSplitSize starts another frame. One message can be larger, up to the link's limit.
const frameSplitSize = 512 << 10

// Peer is what this server knows of one server across all rooms.
type Peer struct {
	roster.Source
	// ReturnedAt is the time of the last full renewal that the peer got from an earlier run of this server, as the
	// peer reports it, or zero.
	ReturnedAt clock.Time
	// ProtocolVersion is the LinkHello.protocol_version of the latest link, or nil before the first.
	ProtocolVersion *uint32
	// AcknowledgesKeys is that of ServerRenewal.
	AcknowledgesKeys bool
	// ServedAt is the arrival of the peer's last renewal or roster report on a link of this run, or zero. PreviousLinkServedAt is its value at
	// the start of the latest link.
	ServedAt, PreviousLinkServedAt clock.Time
	// UnlinkedAt is the end of the last link of this run, or zero.
	UnlinkedAt clock.Time
	// incarnation is from the last renewal, and renewedIncarnation and logIndex are from the last full one.
	incarnation, renewedIncarnation event.Incarnation
	logIndex                        uint64
	ledger                          roster.Ledger
	// runChangedAt is zero, or when a renewal last replaced incarnation.
	runChangedAt clock.Time
	// detachedAt is when an outage detached all of origins. It is zero once a renewal has applied to them.
	detachedAt clock.Time
	// heardAt is when a renewal last advanced ConfirmedAt. That has happened at least every outageThreshold since heardSince.
	heardAt, heardSince clock.Time
	// extendedAt is the last scan of extendEntries.
	extendedAt clock.Time
	// nextExpiryAt is the earliest time of the next scan of detached.
	nextExpiryAt clock.Time
	// publishedConfirmedAt is the ConfirmedAt that the edges have.
	publishedConfirmedAt clock.Time
	publishedRenewal     *pb.SignedRenewal
	// isOverloaded is from the last renewal.
	isOverloaded bool
	// isCutOff is the last result of UpdateCutOff, and publishedIsCutOff the one that the edges have.
	isCutOff, publishedIsCutOff bool
	activity                    linkActivity
	// activeAt is the last linkActivity.receivedAt of a link that had carried a renewal. It outlasts that link, whose backlog may have leaves.
	activeAt clock.Time

	isLinked bool
	linkedAt clock.Time
	// renewalSentAt is when the present link last carried a renewal, and signedRenewalSentAt a signed one, or zero.
	renewalSentAt, signedRenewalSentAt clock.Time
	// linkEpoch grows with each new link.
	linkEpoch uint32
	// hasHiddenAbsentEntry is set if roster.Origin.HasHiddenAbsentEntry held in any room at the last tick.
	hasHiddenAbsentEntry bool
	// retainCount counts the reasons to have a link.
	retainCount     int
	sharedRoomCount int

	// origins has the peer's part in each loaded room. Two subsets of it are awaitingRenewal, which its next
	// renewal may newly cover, and detached, which may have entries to expire.
	origins, awaitingRenewal, detached map[*Origin]struct{}
	// unreachableOrigins is the servers whose renewals the peer lacks.
	unreachableOrigins map[string]bool
	// deferredRooms is the unknown rooms that the peer named before the mirrors were replayed.
	deferredRooms []string

	// postponed has the origins whose exchanges wait for the link's queue; see pacing.go.
	postponed [priorityCount][]*Origin
	// deferred has the origins whose pushes wait for the peer, and nextDeferralClass is the queue whose turn it is; see deferral.go.
	deferred          [deferralClassCount][]*Origin
	nextDeferralClass deferralClass
	// confirmationLimit is zero unless this server is late with the peer's restrictions.
	confirmationLimit clock.Time
	// frames is the encoded messages of the open batch for the events lane.
	frames [][]byte
}

// EnsurePeer adds the peer if it is new.
func (m *Machine) EnsurePeer(name string) *Peer {
	found := m.peers[name]
	if found == nil {
		found = &Peer{
			Source:          roster.Source{Name: name},
			origins:         make(map[*Origin]struct{}),
			awaitingRenewal: make(map[*Origin]struct{}),
			detached:        make(map[*Origin]struct{}),
		}
		m.peers[name] = found
	}
	return found
}

// ListPeers returns every server but this one.
func (m *Machine) ListPeers() iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		for _, p := range m.peers {
			if p != m.self && !yield(p) {
				return
			}
		}
	}
}

// NeedsLink reports whether the owner must keep a link to the peer up.
func (p *Peer) NeedsLink() bool { return p.retainCount > 0 }

// IsLinked reports whether a link to the peer is up.
func (p *Peer) IsLinked() bool { return p.isLinked }

// GetSharedRoomCount counts the loaded rooms in which the peer is a participant.
func (p *Peer) GetSharedRoomCount() int { return p.sharedRoomCount }

// GetLinkEpoch returns a number that grows with each link.
func (p *Peer) GetLinkEpoch() uint32 { return p.linkEpoch }

// RetainLink keeps a link to p up until ReleaseLink.
func (m *Machine) RetainLink(p *Peer) { m.addLinkReasons(p, 1) }

// ReleaseLink ends one RetainLink.
func (m *Machine) ReleaseLink(p *Peer) { m.addLinkReasons(p, -1) }

func (m *Machine) addLinkReasons(p *Peer, delta int) {
	neededLink := p.NeedsLink()
	p.retainCount += delta
	if p.NeedsLink() != neededLink && p != m.self {
		effects := m.getEffects()
		effects.LinkChanges = append(effects.LinkChanges, p)
	}
}

// HasNewLink reports whether the present link began after since.
func (p *Peer) HasNewLink(since clock.Time) bool { return p.isLinked && p.linkedAt > since }

func (m *Machine) chargeWork(p *Peer, eventCount int) {
	if eventCount > 0 {
		effects := m.getEffects()
		effects.Charges = append(effects.Charges, Charge{p, eventCount})
	}
}

// HandleLinkUp makes the next finalisation send p a summary of every shared room.
func (m *Machine) HandleLinkUp(p *Peer) {
	p.isLinked, p.linkedAt, p.renewalSentAt, p.signedRenewalSentAt = true, m.now, 0, 0
	p.linkEpoch++
	p.activity = linkActivity{}
	p.PreviousLinkServedAt = p.ServedAt
	// A peer renews only while it shares a loaded room. Without an entry, an old renewal would make its other calls seem expired.
	if p.HasEntries() {
		m.returnRenewal(p)
	}
	for shared := range p.origins {
		m.MarkDirty(shared.Room)
	}
}

// HandleLinkDown keeps later renewals from applying to a room until it has been summarised again, since
// events may be lost with the link.
func (m *Machine) HandleLinkDown(p *Peer) {
	if p.isLinked {
		p.UnlinkedAt = m.now
	}
	p.isLinked, p.frames, p.unreachableOrigins, p.deferredRooms = false, nil, nil, nil
	clear(p.awaitingRenewal)
	clear(p.postponed[:])
	clear(p.deferred[:])
	RestrictionsLane{m}.SetRestrictionBacklog(p, 0)
	for shared := range p.origins {
		m.detachOrigin(shared)
		mayHaveJoined := m.now < shared.bootstrapAccessUntil && !shared.Room.Own.IsParticipant
		if len(shared.offers) > 0 {
			shared.interruptedOffers = shared.offers
		}
		shared.exchange = exchange{}
		if mayHaveJoined {
			m.askForWatermarks(shared)
		}
	}
}

// EncodeFrame returns a frame of one message. Concatenated frames are one frame.
func EncodeFrame(message *pb.ReplicationMessage) []byte {
	return wire.Encode(&pb.ReplicationFrame{Messages: []*pb.ReplicationMessage{message}})
}

// SendToPeer queues a message on the events lane, if the peer has a link.
func (m *Machine) SendToPeer(p *Peer, message *pb.ReplicationMessage) {
	m.sendEncodedToPeer(p, EncodeFrame(message))
}

func (m *Machine) sendEncodedToPeer(p *Peer, frame []byte) {
	if !p.isLinked {
		return
	}
	if len(p.frames) == 0 {
		m.busyPeers = append(m.busyPeers, p)
	}
	if last := len(p.frames) - 1; last >= 0 && len(p.frames[last])+len(frame) <= frameSplitSize {
		p.frames[last] = append(p.frames[last], frame...)
	} else {
		// The copy lets callers share frame, and its spare capacity holds the renewal that follows.
		p.frames = append(p.frames, append(make([]byte, 0, len(frame)+64), frame...))
	}
}

// TakeFrames ends a finalisation. The result is for the events lane.
func (m *Machine) TakeFrames() (outgoing []Outgoing) {
	for _, p := range m.busyPeers {
		if len(p.frames) > 0 {
			outgoing, p.frames = append(outgoing, Outgoing{p, p.frames}), nil
		}
	}
	m.busyPeers, m.skipped = m.busyPeers[:0], skippedRenewals{previous: m.skipped.current}
	return outgoing
}
