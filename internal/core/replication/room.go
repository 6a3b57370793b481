package replication

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/stream"
)

const maxScannedOriginCount = 8

// Room is the replication of one loaded room. Its exported fields, and those of Origin, are read-only outside this package.
type Room struct {
	// Grants is set by the owner. Without it, the room exchanges no grants.
	Grants Grants
	ID     string
	Roster *roster.Roster
	// Origins has each server that wrote to the room or asked about it. Own is the first.
	Origins []*Origin
	Own     *Origin
	// originsByName is nil up to maxScannedOriginCount, where a scan is faster and needs no memory.
	originsByName map[string]*Origin
	// Outgoing is the events to push at the next finalisation.
	Outgoing []*event.Event

	// hash names the room in an announcement.
	hash    []byte
	history History
	// directory says which participants are revoked.
	directory Directory
	// bootstrap is set while this server is bootstrapping the room.
	bootstrap *bootstrap
	// roundRequestedAt is the last call of requestRound, or zero. isRoundQueued is set while the room is in announcer.queue.
	roundRequestedAt clock.Time
	isRoundQueued    bool
	fetch            historyFetch
	grantFetch       grantFetch
	// compareAt and parentFetchAt are timers of summary.go, and zero when unset.
	compareAt, parentFetchAt clock.Time
	// changedPositions has the streams that the comparison at compareAt must name.
	changedPositions map[*stream.Position]struct{}
	// hashingIndex is the index in Origins at which advanceDigests stopped.
	hashingIndex int
	// hasWaitingBootstrap is set if an origin may have a waitingUserID.
	hasWaitingBootstrap, isDirty bool
	// needsPush is set if a peer may lack an event that it would get only from this server's exchange.
	needsPush bool
}

// Origin is one server's part in one room: what it wrote, and the state of the exchange with it.
type Origin struct {
	Room    *Room
	Peer    *Peer
	Streams stream.Set
	Entries *roster.Origin
	// IsParticipant is set while the server has a joined user in the resolved state.
	IsParticipant bool
	// WallTimeMs is zero, or the last RoomSummary.wall_time_ms of the peer, which was handled at WallTimeArrivedAt.
	WallTimeMs        int64
	WallTimeArrivedAt clock.Time
	// needsConfirmation makes the next delta carry the origin's confirmation.
	needsConfirmation bool
	// publishedEpoch is the link epoch of the last renewal that the origin followed.
	publishedEpoch uint32
	published      publishedOrigin
	// forwarded is a second-hand renewal that waits for the events that it covers.
	forwarded *forwardedRenewal
	// refusedAt is when a peer's refusal of the origin's forwarded renewal last hid its entries (stale_renewals.go).
	refusedAt clock.Time
	// shownPrefixes has the memberships of this server that the peer showed after this run's start.
	shownPrefixes map[uint64]bool
	// isAwaitingWatermarks retains the link to a server outside the room; see former.go.
	isAwaitingWatermarks bool
	// checkedEventCount is countControlEvents at the last request of checkExit, or 0 if the next one is due at the exit.
	checkedEventCount uint64
	// interruptedOffers is the offers of the last link, until the peer's next summary.
	interruptedOffers []historyOffer
	// withheldCursors is the last EventBatch.withheld of the peer.
	withheldCursors []stream.Watermark
	// readLimit is nil until getReadLimit has read it.
	readLimit *stream.ReadLimit
	exchange
}

// exchange is what this server and a peer have told each other about a room on the present link.
type exchange struct {
	// isPushing is set while this server pushes each of its new events to the peer, which is from its first
	// summary until it sends a refusal.
	isPushing bool
	// hasStated is set while the peer pushes its events to this server. stated has the peer's watermarks in its
	// own streams.
	hasStated bool
	stated    []stream.Watermark
	// hasSummary is set once the peer has sent a summary.
	hasSummary bool
	// hasBeenReminded is set once the peer has been sent a summary_reminder.
	hasBeenReminded bool
	// summarizedAt is a lower bound of when the peer wrote its last summary.
	summarizedAt clock.Time
	// reportedMemberCount is the member_count of the peer's last answer.
	reportedMemberCount int
	// request is nil, or the watermarks of the summary that this server has yet to answer. With needsControlEvents it gets that
	// part of the answer as soon as the peer is a former server.
	request            map[string][]stream.Watermark
	needsControlEvents bool
	// refusedOrigins is the refused_origins of the next summary.
	refusedOrigins []string
	// bootstrapAccessUntil lets a bootstrapping server read the room before its join arrives.
	bootstrapAccessUntil clock.Time
	// waitingUserID is the user of a bootstrapping server whose admission waits for the resolved state.
	waitingUserID string
	// introducedUserID is the user of a bootstrapping server that the next finalisation introduces to the others.
	introducedUserID string
	// isIntroduced is set from an introduction of the peer until its first request.
	isIntroduced bool
	// needsSummary makes the next finalisation send a summary, and needsAnswer makes that summary ask for an answer.
	needsSummary, needsAnswer bool
	// answerTimeoutAt is zero unless this server awaits the answer to a summary.
	answerTimeoutAt clock.Time
	// hasAskedForWatermarks is set once the request for isAwaitingWatermarks has gone out, and hasRepeatedAsk once
	// its answer has caused a second one.
	hasAskedForWatermarks, hasRepeatedAsk bool
	// isResyncing is set from StartResync until FinishResync.
	isResyncing bool
	// isPostponed says which queues of Peer.postponed have the origin.
	isPostponed [priorityCount]bool
	deferral    deferral
	// deferredLeavers is nil unless the peer holds back leaves. It has the ID prefixes of those that concern a known entry.
	deferredLeavers map[uint64]struct{}
	controlRequest  controlRequest
	// hasRefused is set from the peer's refusal until its next summary.
	hasRefused bool
	// isParentFetchDue is set when the peer sent an event with a missing parent.
	isParentFetchDue bool
	// isParentRequestDue is set from an answer until its missing parents have been asked for.
	isParentRequestDue bool
	// offers has the events that the peer has and this server lacks, to be fetched from offersDueAt on.
	offers      []historyOffer
	offersDueAt clock.Time
	// hasOmittedOffers is set if the last answer named streams that offers has not kept, and hasOmittedControlOffers if
	// a control stream was among those.
	hasOmittedOffers, hasOmittedControlOffers, hasAskedForOmittedOffers bool
	// refetchAt is zero unless a history request to the peer is unanswered.
	refetchAt clock.Time
	// offeredGrants has the ID prefixes of the peer's current grants that this server lacked at their offer. requestedGrants is nil, or
	// the part of them in an unanswered request.
	offeredGrants   map[uint64]struct{}
	requestedGrants []uint64
}

// AddRoom registers a room with its stored positions. The owner then sets its participants and applies its live
// entries.
func (m *Machine) AddRoom(roomID string, hash []byte, members *roster.Roster, history History, positions []*stream.Position) *Room {
	r := &Room{ID: roomID, Roster: members, hash: hash, history: history, directory: m.options.Directory}
	r.Own = m.EnsureOrigin(r, m.self.Name)
	for _, position := range positions {
		writer := m.EnsureOrigin(r, position.Stream.Origin)
		position.Stream.Origin = writer.Peer.Name // Shares the string.
		writer.Streams = append(writer.Streams, position)
		if position.IsDigestStale() {
			m.scheduleTick(r)
		}
	}
	// An unloaded room has nothing to send to its former servers. After a start, AskFormerServers asks those of the other rooms.
	for _, remote := range r.ListRemoteOrigins() {
		remote.checkedEventCount = remote.countControlEvents()
	}
	m.awaitRenewal(r.Own)
	m.MarkDirty(r)
	return r
}

// MarkNeedsPush reports that a peer may lack events that r had when it was loaded.
func (r *Room) MarkNeedsPush() { r.needsPush = true }

// IsExchanging reports whether a peer has named the room on its present link, or may need a push.
func (r *Room) IsExchanging() bool {
	return r.needsPush || slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool { return remote.hasSummary })
}

// IsIdle reports whether the room can be unloaded, because no exchange needs it. If it needs a push, that is false
// until each participant has had a link for minLinkAge, because only loaded rooms are compared when a link comes up.
func (m *Machine) IsIdle(r *Room, minLinkAge time.Duration) bool {
	if _, isTimed := m.timedRooms[r]; isTimed || r.isDirty || r.compareAt != 0 {
		return false
	}
	return !slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		isAwaited, isAsked := remote.IsParticipant || remote.isAwaitingWatermarks, remote.isPushing || remote.hasAskedForWatermarks
		// Renewals name no room, so nothing would load it again when late ones return on the same link.
		awaitsRenewal := r.Own.IsParticipant && remote.IsParticipant && remote.Peer.isLinked && remote.Entries.CountEntries() > 0 && !r.history.IsSuspended(remote.Peer.Name)
		if awaitsRenewal || slices.Contains(remote.isPostponed[:], true) || remote.deferral.cursors != nil {
			return true
		}
		return r.needsPush && isAwaited && (!isAsked || m.now.Sub(remote.Peer.linkedAt) < minLinkAge) && m.options.Directory.IsActive(remote.Peer.Name)
	})
}

// RemoveRoom unregisters a room. If IsIdle is false, its pending work is dropped.
func (m *Machine) RemoveRoom(r *Room) {
	if r.isDirty || r.compareAt != 0 {
		isRemoved := func(listed *Room) bool { return listed == r }
		m.dirtyRooms, m.comparisons = slices.DeleteFunc(m.dirtyRooms, isRemoved), slices.DeleteFunc(m.comparisons, isRemoved)
	}
	delete(m.timedRooms, r)
	for _, o := range r.Origins {
		m.updateParticipant(o, false)
		m.setAwaitingWatermarks(o, false)
		delete(o.Peer.origins, o)
		delete(o.Peer.awaitingRenewal, o)
		delete(o.Peer.detached, o)
	}
}

// countParticipants omits revoked peers, which answer nobody.
func (r *Room) countParticipants() (count int) {
	for _, o := range r.Origins {
		if o.IsParticipant && !o.isRevoked() {
			count++
		}
	}
	return count
}

func (o *Origin) isRevoked() bool { return o != o.Room.Own && !o.Room.directory.IsActive(o.Peer.Name) }

// isRefused reports whether a stream is no longer replicated.
func (r *Room) isRefused(checked event.Stream) bool {
	return checked.Class == event.ClassControl && r.history.IsSuspended(checked.Origin)
}

// FindOrigin returns nil for a server that has no part in the room.
func (r *Room) FindOrigin(serverName string) *Origin {
	if r.originsByName != nil {
		return r.originsByName[serverName]
	}
	for _, candidate := range r.Origins {
		if candidate.Peer.Name == serverName {
			return candidate
		}
	}
	return nil
}

// HasSummary reports whether the peer has sent a summary on its present link.
func (o *Origin) HasSummary() bool { return o.hasSummary }

// ListRemoteOrigins returns every origin but Own.
func (r *Room) ListRemoteOrigins() []*Origin { return r.Origins[1:] }

// GetWatermark returns this server's watermark in any stream of the room.
func (r *Room) GetWatermark(named event.Stream) stream.Watermark {
	if writer := r.FindOrigin(named.Origin); writer != nil {
		return writer.Streams.GetWatermark(named)
	}
	return stream.Watermark{Stream: named}
}

// EnsureOrigin adds the origin if the room lacks it.
func (m *Machine) EnsureOrigin(r *Room, serverName string) *Origin {
	found := r.FindOrigin(serverName)
	if found == nil {
		p := m.EnsurePeer(serverName)
		found = &Origin{Room: r, Peer: p, Entries: r.Roster.AddOrigin(&p.Source)}
		r.Origins = append(r.Origins, found)
		p.origins[found] = struct{}{}
		if len(r.Origins) == maxScannedOriginCount+1 {
			r.originsByName = make(map[string]*Origin)
		}
		for index := len(r.originsByName); r.originsByName != nil && index < len(r.Origins); index++ {
			r.originsByName[r.Origins[index].Peer.Name] = r.Origins[index]
		}
	}
	return found
}

// SetParticipant records whether o has a joined user. It must be called after each change of the resolved state.
func (m *Machine) SetParticipant(o *Origin, isParticipant bool) {
	if o.IsParticipant && !isParticipant {
		switch limit := o.getReadLimit(); limit.State {
		case stream.ReadLimitOpen:
			m.closeReadLimit(o)
		case stream.ReadLimitClosed:
			m.setReadLimit(o, limit) // The owner logs a limit only after the exit.
		default:
		}
	}
	m.updateParticipant(o, isParticipant)
	// The finalisation checks only the last state of a batch.
	for _, remote := range o.Room.ListRemoteOrigins() {
		if o == remote || o == o.Room.Own {
			m.checkExit(remote)
		}
	}
}

func (m *Machine) updateParticipant(o *Origin, isParticipant bool) {
	if o.IsParticipant == isParticipant {
		return
	}
	o.IsParticipant = isParticipant
	if isParticipant {
		o.bootstrapAccessUntil = 0
		o.Peer.sharedRoomCount++
		m.RetainLink(o.Peer)
	} else {
		o.Peer.sharedRoomCount--
		m.ReleaseLink(o.Peer)
	}
}

// MarkDirty includes the room in the next finalisation.
func (m *Machine) MarkDirty(r *Room) {
	if !r.isDirty {
		r.isDirty = true
		m.dirtyRooms = append(m.dirtyRooms, r)
	}
}
