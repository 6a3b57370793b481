package replication

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant: connected servers have the same current grants, whatever either lacks of the streams that contain them.
//
// A server offers the ID prefixes of all its current grants before each summary that asks or answers, and those of the new ones with
// each periodic comparison. The receiver fetches the missing ones from one peer at a time. Unlike a checkpoint, that needs no trust in the
// peer: a grant is signed by its origin, and omitting one hides nothing that another peer offers.
// See journal/decisions/roster/durable-restrictions.md.

const (
	// MaxOfferedGrantCount bounds an offer, and exchange.offeredGrants. Any further grants arrive with their streams.
	MaxOfferedGrantCount = limits.MaxGrantCount
	// MaxRequestedGrantCount bounds a request, and so the time for which its answer occupies the events lane.
	MaxRequestedGrantCount = 1024
	// grantProtocolVersion is the first protocol version with pb.GrantMessage.
	grantProtocolVersion = 2
	// prefixesPerWorkUnit is how many offered prefixes cost as much as one event.
	prefixesPerWorkUnit = 64
)

// Grants reads the current grants of one room.
type Grants interface {
	// ListOwnGrants returns those that a checkpoint has besides the live entries.
	ListOwnGrants() []*pb.SignedEvent
	// ListGrantPrefixes returns the event.ID.GetPrefix of those whose senders are or were moderators.
	ListGrantPrefixes() []uint64
	// FindGrantByPrefix returns nil unless the grant is current.
	FindGrantByPrefix(prefix uint64) *pb.SignedEvent
	HasStage() bool
}

// GrantExchange is the part of a Machine that exchanges grants.
type GrantExchange struct{ *Machine }

// grantFetch is a room's part of the exchange.
type grantFetch struct {
	// source is nil, or the peer of the last request. After timeoutAt another peer is asked too.
	source    *Origin
	timeoutAt clock.Time
	// newPrefixes has the grants that the next periodic comparison offers.
	newPrefixes []uint64
}

func (m GrantExchange) sendGrantMessage(recipient *Origin, message *pb.GrantMessage) {
	m.SendToPeer(recipient.Peer, &pb.ReplicationMessage{RoomId: recipient.Room.ID, Body: &pb.ReplicationMessage_Grants{Grants: message}})
}

// offerGrants offers all current grants.
func (m GrantExchange) offerGrants(recipient *Origin) {
	if r := recipient.Room; r.Grants != nil && m.MayRead(recipient) {
		prefixes := r.Grants.ListGrantPrefixes()
		m.chargeWork(recipient.Peer, len(prefixes)/prefixesPerWorkUnit)
		m.sendGrantOffer(recipient, prefixes)
	}
}

func (m GrantExchange) sendGrantOffer(recipient *Origin, prefixes []uint64) {
	if len(prefixes) > 0 && recipient.Peer.exchangesGrants() {
		m.sendGrantMessage(recipient, &pb.GrantMessage{OfferedPrefixes: prefixes[:min(len(prefixes), MaxOfferedGrantCount)]})
	}
}

func (p *Peer) exchangesGrants() bool {
	return p.ProtocolVersion == nil || *p.ProtocolVersion >= grantProtocolVersion
}

// RelayGrant has the next periodic comparison of r offer a current grant of another server, which may have failed before it reached the rest.
func (m GrantExchange) RelayGrant(r *Room, id event.ID) {
	if len(r.Origins) > 2 {
		r.grantFetch.newPrefixes = append(r.grantFetch.newPrefixes, id.GetPrefix())
		m.queueComparison(r)
	}
}

// offerNewGrants is part of each periodic comparison.
func (m GrantExchange) offerNewGrants(r *Room) {
	prefixes := slices.DeleteFunc(r.grantFetch.newPrefixes, r.lacksGrant)
	r.grantFetch.newPrefixes = nil
	for _, remote := range r.ListRemoteOrigins() {
		if remote.isPushing && m.MayRead(remote) {
			m.sendGrantOffer(remote, prefixes)
		}
	}
}

// BeginGrantAfterGap is BeginEvent for a grant of another server that is ahead of its stream. It reports whether the grant is new.
// The owner then applies and stores it, and calls RecordOutOfOrder.
func (m GrantExchange) BeginGrantAfterGap(writer *Origin, arrived *event.Event) (isNew bool) {
	r := writer.Room
	if r.history.HasEvent(arrived) {
		return false
	}
	m.closeReadLimits(r)
	m.markNeedsPushUnlessResyncing(r)
	return true
}

func (r *Room) lacksGrant(prefix uint64) bool { return r.Grants.FindGrantByPrefix(prefix) == nil }

// HandleGrantMessage must be called after the events of message have been handled. received has their ID prefixes.
func (m GrantExchange) HandleGrantMessage(sender *Origin, message *pb.GrantMessage, received map[uint64]bool) {
	r := sender.Room
	if len(message.RequestedPrefixes) > 0 {
		m.serveGrants(sender, message.RequestedPrefixes)
	}
	if message.IsAnswer {
		for _, prefix := range sender.requestedGrants {
			delete(sender.offeredGrants, prefix)
		}
		sender.requestedGrants = nil
		// A grant that was superseded here on arrival is not fetched again from each peer that still has it.
		for _, remote := range r.ListRemoteOrigins() {
			for prefix := range received {
				delete(remote.offeredGrants, prefix)
			}
		}
	}
	if r.history.IsCreated() && !sender.isNonMember() {
		sender.addOfferedGrants(message.OfferedPrefixes)
	}
	if m.advanceGrantFetch(r) {
		m.scheduleTick(r)
	}
	if message.IsAnswer {
		m.checkBootstrap(r)
	}
}

func (o *Origin) addOfferedGrants(prefixes []uint64) {
	for _, prefix := range prefixes {
		if len(o.offeredGrants) < MaxOfferedGrantCount && o.Room.lacksGrant(prefix) {
			if o.offeredGrants == nil {
				o.offeredGrants = make(map[uint64]struct{})
			}
			o.offeredGrants[prefix] = struct{}{}
		}
	}
}

// serveGrants answers a request. If one of its grants has been superseded since the offer, a new offer precedes the answer, so that the
// reader goes on waiting for the successor.
func (m GrantExchange) serveGrants(reader *Origin, prefixes []uint64) {
	answer := &pb.GrantMessage{IsAnswer: true}
	for _, prefix := range prefixes {
		if current := reader.Room.Grants.FindGrantByPrefix(prefix); current != nil && m.MayRead(reader) {
			answer.Events = append(answer.Events, current)
		}
	}
	if len(answer.Events) < len(prefixes) {
		m.offerGrants(reader)
	}
	m.chargeWork(reader.Peer, len(answer.Events))
	m.sendGrantMessage(reader, answer)
}

// advanceGrantFetch sends a request if one is due, and reports whether a peer that has none unanswered may offer missing grants.
func (m GrantExchange) advanceGrantFetch(r *Room) (hasOffers bool) {
	fetch := &r.grantFetch
	for _, source := range r.ListRemoteOrigins() {
		if len(source.offeredGrants) == 0 || source.requestedGrants != nil {
			continue
		}
		if !m.hasReplayed || fetch.source != nil && fetch.source.requestedGrants != nil && m.now < fetch.timeoutAt {
			return true
		}
		for prefix := range source.offeredGrants {
			if !r.lacksGrant(prefix) {
				delete(source.offeredGrants, prefix)
			} else if source.requestedGrants = append(source.requestedGrants, prefix); len(source.requestedGrants) == MaxRequestedGrantCount {
				break
			}
		}
		if source.requestedGrants != nil {
			fetch.source, fetch.timeoutAt = source, m.now.Add(fetchTimeout)
			m.sendGrantMessage(source, &pb.GrantMessage{RequestedPrefixes: source.requestedGrants})
		}
	}
	return false
}

// hasGrantBacklog reports whether grants that may be current are being fetched from the peer.
func (o *Origin) hasGrantBacklog() bool {
	r := o.Room
	for prefix := range o.offeredGrants {
		if r.lacksGrant(prefix) {
			return true
		}
	}
	if o.Peer.exchangesGrants() || r.Grants == nil || !r.Grants.HasStage() || o.isNonMember() {
		return false
	}
	// Release 0.4 offers no grants. They are in the call streams of the moderators' servers, or in those servers' checkpoints.
	mayHaveGrants := func(offer historyOffer) bool {
		return offer.isBacklog && offer.stream.Class == event.ClassCall && r.GetWatermark(offer.stream).Applied < offer.target && r.history.HasModerator(offer.stream.Origin)
	}
	return slices.ContainsFunc(o.offers, mayHaveGrants) && !slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		return remote.IsParticipant && remote.hasSummary && remote.Peer.exchangesGrants()
	})
}
