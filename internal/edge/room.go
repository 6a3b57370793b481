package edge

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// unconfirmedOrigin is the origin handle of the members that no confirmation covers.
	unconfirmedOrigin = math.MaxUint32
	// unprovenOrigin replaces it for RoomEntry.is_unproven. Its RosterAge is always maxStatedAge.
	unprovenOrigin = unconfirmedOrigin - 1
	// changeRetention covers a device that was away for as long as its lease lasts.
	changeRetention = limits.LeaseDelay + limits.KeepAliveInterval
	// maxChangeCount bounds a room's change log. A longer delta would be larger than a snapshot.
	maxChangeCount = limits.MaxCallSize
)

// room is the replica of one roster, and the outboxes of its devices on this edge.
type room struct {
	edge *Edge
	id   string
	// replicaID tells this replica's versions from those of another edge or an earlier load.
	replicaID uint64

	// mutex guards the fields below, and every member, origin and outbox of the room.
	mutex sync.Mutex
	// version counts the updates from 1. changeLog is that of the whole roster.
	version uint64
	changeLog
	// moderators is nil before the room's first update.
	moderators *pb.Moderators
	described  describedState
	summary    *summaryView
	byName     nameIndex
	hands      handQueue
	// digestSum is the sum of the members' hashes.
	digestSum uint64
	// stateDigest is the RoomUpdate.state_digest of the moderators and the description, or zero.
	stateDigest uint64
	// pendingSince is zero, or the last finalisation that the room has while it awaits a new core's first update.
	pendingSince clock.Time
	byID         map[event.MembershipID]*member
	// byHandle names members as devices do. A handle is never reused.
	byHandle   memberTable
	lastHandle uint32
	byPrefix   prefixIndex
	// abbreviatedID is scratch space for sendToOrigin.
	abbreviatedID event.MembershipID
	// origins is indexed by handle, less one. This server is the first.
	origins []*origin

	// outboxes begins with the summaryOutboxCount that follow the summary.
	outboxes           []*outbox
	summaryOutboxCount int
	// outboxesByPrefix names recipients as other servers do.
	outboxesByPrefix map[uint64]*outbox
	schedule
	// lobbyRetainedUntil keeps changes for lobbies while there is no outbox.
	lobbyRetainedUntil clock.Time
	reports            reportQueue
	held               heldSet
	// lapsedEntries has the members that the core lists and lapses.go omits.
	lapsedEntries map[event.MembershipID]*pb.RoomEntry
	// isClosed is set once the edge has removed the room.
	isClosed bool
}

// origin is one server's part in a room.
type origin struct {
	server *server
	handle uint32
	// isFollowing is set while the server's renewals apply to this room, and so advance confirmedAt.
	confirmedAt clock.Time
	isFollowing bool
	// expiryDates is from the last RoomOrigin.
	expiryDates expiryDates
	// linkEpoch changes when keys for the server may have been lost. It is the value that devices are told,
	// coreEpoch is the one that the present core last sent, and relinkedAt is the time of the last change of either.
	linkEpoch, coreEpoch uint32
	relinkedAt           clock.Time
	// summaryCount is the part of memberCount that room.summary lists, and unconfirmedCount the part that is unconfirmed.
	memberCount, summaryCount, unconfirmedCount int
	// hasExpiredSender is set from the expiry of a sender's entry until the next member of the server is added.
	hasExpiredSender bool
	// silentSince is the first confirmation since the last push that was written beyond limits.SilentOriginAge, or zero.
	silentSince clock.Time
	// version is the last update after which devices needed the confirmation.
	version uint64
}

func (o *origin) getConfirmedAt() clock.Time {
	if o.isFollowing {
		return max(o.confirmedAt, clock.Time(o.server.confirmedAt.Load()))
	}
	return o.confirmedAt
}

type member struct {
	// listing is that of the whole roster.
	listing
	origin    *origin
	userID    string
	profile   event.Profile
	prefix    uint64
	hash      uint64
	isSender  bool
	stageRole pb.StageRole
	// handRaisedAtUs is the member's key in room.hands, or zero.
	handRaisedAtUs int64
	// isUnconfirmed gives the member unconfirmedOrigin, or with isUnproven unprovenOrigin.
	isUnconfirmed, isUnproven bool
	content                   *pb.CallEntry
	addedAt                   clock.Time
	// inSummaryUntil is never for a sender, a moderator or an automated member, and zero for a member that has been none of these.
	inSummaryUntil clock.Time
	unmuteState
	messageLimiters
	// limiter counts its bundles and requests, and bundleLimiter its bundles at the rate of one pair (pair_rate.go).
	limiter, bundleLimiter clock.Allowance
}

func (m *member) setUnconfirmed(isUnconfirmed bool) {
	if m.isUnconfirmed {
		m.origin.unconfirmedCount--
	}
	if m.isUnconfirmed = isUnconfirmed; isUnconfirmed {
		m.origin.unconfirmedCount++
	}
}

func newRoom(e *Edge, roomID string) *room {
	return &room{
		edge: e, id: roomID, replicaID: rand.Uint64(), version: 1, changeLog: changeLog{oldestVersion: 1}, origins: []*origin{{server: e.self, handle: 1}},
		byID: map[event.MembershipID]*member{}, outboxesByPrefix: map[uint64]*outbox{},
		schedule: schedule{wakeAt: never, urgentAt: never},
	}
}

func (r *room) hasLocalDevice(userID, deviceID string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.byHandle, func(row memberRow) bool {
		return row.originHandle == r.origins[0].handle && row.member.userID == userID && row.member.content.DeviceId == deviceID
	})
}

func (r *room) findOrigin(serverName string) *origin {
	for _, candidate := range r.origins {
		if candidate.server.name == serverName {
			return candidate
		}
	}
	return nil
}

func (r *room) ensureOrigin(serverName string) *origin {
	found := r.findOrigin(serverName)
	if found == nil {
		found = &origin{server: r.edge.ensureServer(serverName), handle: uint32(len(r.origins) + 1)}
		r.origins = append(r.origins, found)
	}
	return found
}

// applyUpdate makes one new version. With isComplete, update comes from a new core and describes every member.
func (r *room) applyUpdate(update *pb.RoomUpdate, isComplete bool, convertTime func(clock.Time) clock.Time) {
	now := r.edge.options.Clock.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.version++
	var summary changeSummary
	if isComplete {
		r.removeOmittedMembers(update, &summary)
	}
	r.setModerators(update.Moderators, now, &summary)
	r.setDescription(update.Description, now)
	if update.Moderators != nil {
		r.stateDigest = update.StateDigest
	}
	for _, removed := range update.Removals {
		removal := &pb.Removal{Reason: removed.Removal.GetReason(), ConfirmedAtUs: int64(convertTime(clock.Time(removed.Removal.GetConfirmedAtUs())))}
		removal.DepartureProof, removal.ArrivedAtUs = removed.Removal.GetDepartureProof(), int64(convertTime(clock.Time(removed.Removal.GetArrivedAtUs())))
		r.removeMember(event.MembershipID(removed.MembershipId), removal, now, &summary)
	}
	for _, entry := range update.Entries {
		r.applyEntry(entry, now, &summary)
	}
	for _, stated := range update.Origins {
		o := r.ensureOrigin(stated.ServerName)
		isRecent, mayHaveLostKeys := now.Sub(o.getConfirmedAt()) < maxBriefOutage, o.mayHaveLostKeys(now)
		o.confirmedAt, o.isFollowing = max(o.getConfirmedAt(), convertTime(clock.Time(stated.ConfirmedAtUs))), stated.IsFollowing
		o.expiryDates = convertExpiryDates(stated, convertTime)
		isRelinked := isComplete || stated.LinkEpoch != o.coreEpoch
		if isRelinked {
			o.coreEpoch, o.relinkedAt = stated.LinkEpoch, now
		}
		if isRelinked && mayHaveLostKeys {
			o.linkEpoch++
		}
		switch {
		case o.memberCount == 0:
		case isRelinked && isRecent && mayHaveLostKeys:
			o.version, summary.hasRelink = r.version, true
		case isRelinked && isRecent && !o.hasEndedSilence():
			// The answer to each device's next keep-alive brings the confirmation in time.
		case isRelinked || stated.IsUrgent || o.hasEndedSilence():
			o.version, o.silentSince, summary.hasConfirmation = r.version, 0, true
		}
	}
	r.trimChanges(now)
	r.scheduleNews(summary, now)
	if summary.hasHandChange {
		r.hands.scheduleWrites(r, now)
	}
	for _, entry := range update.Entries {
		r.releaseHeld(event.MembershipID(entry.MembershipId).GetPrefix(), now)
	}
}

func (r *room) applyEntry(entry *pb.RoomEntry, now clock.Time, summary *changeSummary) {
	id := event.MembershipID(entry.MembershipId)
	if r.lapsedEntries[id] != nil {
		r.lapsedEntries[id] = entry
		return
	}
	changed, isShownChange := r.byID[id], true
	switch {
	case changed == nil:
		r.lastHandle++
		changed = &member{
			listing: listing{handle: r.lastHandle, addedVersion: r.version}, origin: r.ensureOrigin(entry.ServerName), userID: entry.UserId, prefix: id.GetPrefix(),
			profile: event.ReadProfile(entry.Content), content: entry.Content, isSender: entry.Content.IsSender, addedAt: now,
		}
		r.addMemberCount(changed.origin, 1)
		changed.replaceExpiredSender()
		r.byID[id], r.lastAddedVersion = changed, r.version
		r.byHandle.addMember(changed)
		r.byName.addMember(changed)
		r.byPrefix.addMember(changed)
		// A sender can answer a join before the joiner is attached. With several edges, the router holds such keys.
		if r.edge.isOnlyEdgeOf(changed.origin.server) {
			r.ensureOutbox(id, now)
		}
		summary.hasRecipient = true
	case changed.isUnconfirmed != entry.IsUnconfirmed || changed.isUnproven != entry.IsUnproven:
		changed.movedVersion = r.version
		summary.hasRecipient = summary.hasRecipient || !entry.IsUnconfirmed
	case changed.stageRole == entry.StageRole && changed.isSender == entry.Content.IsSender && slices.Equal(changed.content.ApplicationData, entry.Content.ApplicationData):
		isShownChange = false
	}
	changed.applyStage(r, entry, now, summary)
	if r.setMemberHash(changed, wire.HashRosterEntry(r.edge.options.DigestSalt, entry)); !isShownChange {
		return
	}
	isUnmute := entry.Content.IsSender && !changed.isSender
	changed.content, changed.isSender, changed.isUnproven = entry.Content, entry.Content.IsSender, entry.IsUnproven
	changed.setUnconfirmed(entry.IsUnconfirmed)
	changed.encoded = wire.Encode(describeMember(changed))
	if own := r.outboxesByPrefix[changed.prefix]; own != nil && own.id == id {
		own.setSender(changed.isSender, now)
	}
	if isUnmute {
		changed.recordUnmute(now)
	}
	// A sender needs a fresh confirmation before it encrypts a key for the member.
	changed.origin.version, summary.hasChange = r.version, true
	r.recordChange(&changed.listing, r.version, now)
	r.updateSummary(changed, true, now, summary)
}

func (r *room) removeMember(id event.MembershipID, removal *pb.Removal, now clock.Time, summary *changeSummary) {
	delete(r.lapsedEntries, id)
	removed := r.byID[id]
	if removed == nil {
		return
	}
	delete(r.byID, id)
	r.setMemberHash(removed, 0)
	r.hands.moveHand(removed, 0, summary)
	r.byHandle.removeMember(removed)
	r.byName.removeMember(removed)
	r.byPrefix.removeMember(removed)
	r.addMemberCount(removed.origin, -1)
	removed.setUnconfirmed(false)
	if removed.isSender && removal.Reason == pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED {
		removed.origin.hasExpiredSender = true
	}
	summary.hasChange, summary.hasRemoval = true, true
	isExpiry := removal.Reason == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED || removal.Reason == pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED
	if isExpiry && removed.origin == r.origins[0] && now.Sub(clock.Time(r.edge.leases.graceEndsAt.Load())) < idleDelay {
		summary.isOverdue = true
	}
	if event.IsByModerator(removal.Reason) {
		removal.ArrivedAtUs, summary.isCritical = cmp.Or(removal.ArrivedAtUs, int64(now)), true
	}
	removal.Handle = removed.handle
	removed.isRemoved, removed.content, removed.encoded = true, nil, wire.Encode(removal)
	r.recordChange(&removed.listing, r.version, now)
	r.summary.recordRemoval(removed, removal, now, summary)
	if own := r.outboxesByPrefix[removed.prefix]; own != nil && own.id == id {
		// If the member returned, a delta would tell its device of its own removal, so it must get a snapshot.
		own.version, own.isResuming = 0, false
		if own.session == nil {
			r.removeOutbox(own, now)
		}
	}
}

// removeOmittedMembers removes the members that a new core's update omits. Their reasons are unknown, which a delta
// cannot express, so all devices that have them get a snapshot.
func (r *room) removeOmittedMembers(update *pb.RoomUpdate, summary *changeSummary) {
	r.pendingSince = 0
	for _, o := range r.origins {
		o.stopFollowing()
	}
	if len(r.byID)+len(r.lapsedEntries) == 0 || update.HasSameEntries {
		return
	}
	isListed := make(map[event.MembershipID]bool, len(update.Entries))
	for _, entry := range update.Entries {
		isListed[event.MembershipID(entry.MembershipId)] = true
	}
	for _, id := range update.UndecidedIds {
		isListed[event.MembershipID(id)] = true
	}
	maps.DeleteFunc(r.lapsedEntries, func(id event.MembershipID, _ *pb.RoomEntry) bool { return !isListed[id] })
	for id := range r.byID {
		if !isListed[id] {
			r.removeMember(id, &pb.Removal{}, r.edge.options.Clock.Now(), summary)
			r.oldestVersion = r.version
		}
	}
}

// trimChanges drops the changes that no device can ask for.
func (r *room) trimChanges(now clock.Time) {
	r.dropOldChanges(len(r.outboxes) > 0 || now < r.lobbyRetainedUntil, now)
	if r.summary != nil {
		r.expireSummary(now)
		r.summary.dropOldChanges(r.summaryOutboxCount > 0, now)
	}
}

// close empties the room, and returns the sessions that were attached.
func (r *room) close() (attached []*session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, own := range r.outboxes {
		own.setClaim(pb.ClaimState_CLAIM_STATE_REMOVED)
		if own.session != nil {
			attached, own.session = append(attached, own.session), nil
		}
	}
	r.outboxes, r.summaryOutboxCount, r.reports = nil, 0, reportQueue{}
	clear(r.outboxesByPrefix)
	r.isClosed = true
	r.edge.capacity.homeMemberCount.Add(-int64(r.origins[0].memberCount))
	return attached
}
