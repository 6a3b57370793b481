package keyring

import (
	"crypto/cipher"
	"iter"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Member is what the ring needs of a roster entry.
type Member struct {
	Handle, Origin uint32
	ID             event.MembershipID
	PublicKey      [32]byte
	IsSender       bool
	// IsBlocked withholds keys from the member and refuses its frames.
	IsBlocked bool
	// AcceptsBuckets is true if the member opens enrolments and bucket records.
	AcceptsBuckets bool
	// StageRole is a pb.StageRole, in one byte.
	StageRole uint8
}

// Confirmation says that every leave that Origin recorded before ConfirmedAt has been applied.
type Confirmation struct {
	Origin      uint32
	ConfirmedAt clock.Time
	LinkEpoch   uint32
	// RefusesBuckets is true if the path to Origin carries only plain records.
	RefusesBuckets bool
}

// Removal takes a member out of the roster.
type Removal struct {
	Handle        uint32
	IsByModerator bool
	// MayReturn is set if only the member's entry has expired.
	MayReturn bool
	// ConfirmedAt is the last confirmation that covered the member.
	ConfirmedAt clock.Time
}

// Update is a snapshot or a delta, with all times on the ring's clock. Handles in a snapshot must be
// distinct, and so must IDs.
type Update struct {
	// WrittenAt is a lower bound of when the server wrote the update.
	WrittenAt     clock.Time
	Removals      []Removal
	Members       []Member
	Confirmations []Confirmation
}

// member has no pointers, so the garbage collector does not scan the table.
type member struct {
	Member
	sendKey, receiveKey aesKey
	receivedBucket
	// heldGenerations has, for each generation slot, the number of the last generation encrypted for the member.
	heldGenerations [generationSlotCount]uint64
	delivery
	// droppedGeneration is the highest generation of the member that the ring no longer accepts.
	droppedGeneration uint64
	// expiresAt is Never while the member is in the roster, the end of its keys' retention after it
	// has left, and zero in a free slot.
	expiresAt clock.Time
	// sendingUntil is Never for a sender, and departedRetention after it has stopped being one, or less once it has left.
	sendingUntil clock.Time
	// requestableAt is the end of the backoff after the latest of requestCount unanswered requests.
	requestableAt clock.Time
	// awaitedAt is when the handle entered requester.awaited, and zero while it is not there.
	awaitedAt clock.Time
	// pruneAt is a time before which pruneKeys drops nothing, so that it need not read the keys.
	pruneAt clock.Time
	// newestKey starts the list of received keys, in descending order of generation.
	newestKey    keyReference
	slot         int32
	originIndex  int32
	agreement    agreementState
	requestCount uint8
	// isOwed and isUnreported are true while the member is in origin.owedHandles and origin.unreportedHandles.
	isOwed, isUnreported bool
	// isAbsent is true after a snapshot omitted the member. It may be banned, so its keys are unused unless it returns.
	isAbsent bool
	// hasAuthenticatedFrame is true once a frame of the member has changed a replay window.
	hasAuthenticatedFrame bool
}

func (m *member) isPresent() bool { return m.expiresAt == Never }

type origin struct {
	// confirmedAt never decreases between two snapshots.
	confirmedAt    clock.Time
	linkEpoch      uint32
	hasLinkEpoch   bool
	refusesBuckets bool
	// isSilent is true if the home server itself had no recent confirmation from this origin. It then sends the
	// next one without waiting for a keep-alive.
	isSilent    bool
	memberCount int32
	// holderCounts has, for each generation slot, how many of this origin's members hold that generation. The
	// ring's own membership is not counted.
	holderCounts [generationSlotCount]int32
	// owed says which keys must be sent to all members of the origin, and owedHandles lists the members that need
	// both keys in any case. They are sent as soon as the origin is fresh, except for keys whose delivery is
	// confirmed.
	owed        owedKeys
	owedHandles []uint32
	// unreportedHandles includes every member that has a report ID, so that a report need not scan the roster.
	unreportedHandles []uint32
	// isReportAwaited is true until a report says that the holders of the current generation have the
	// pending one. awaitedReportID is zero until a bundle has asked for that report.
	isReportAwaited bool
	awaitedReportID uint32
}

func (o *origin) isFresh(now clock.Time) bool { return now <= o.confirmedAt.Add(limits.KeyFreshness) }

const noSlot = -1

// maxUnreadyDuration is how long after a resume the home server may send its devices confirmations without yet
// sending renewals to its peers (P3).
const maxUnreadyDuration = 10 * time.Second

type roster struct {
	// members is indexed by slot. It includes departed members until their keys expire.
	members   []member
	freeSlots []int32
	// keyCiphers is indexed by slot and keyUse, and may be shorter than members.
	keyCiphers  [][keyUseCount]cipher.AEAD
	origins     []origin
	ownSlot     int32
	senderCount int
	hasSnapshot bool
	// resumedAt is the time of the last resume, or zero. renewedAt is a lower bound of
	// the home server's last renewal.
	resumedAt, renewedAt clock.Time
	// isSender and ownOriginIndex repeat the member in ownSlot, so that Encrypt and Poll need not read members.
	isSender       bool
	ownOriginIndex int32
	// inlineOrigins backs origins in a call on few servers, which saves an allocation.
	inlineOrigins [4]origin
	// slotsByHandle has the present members, and slotsByID, under hashID, the departed ones too.
	slotsByHandle, slotsByID, originIndexes slotIndex
}

// GetMemberCount returns the size of the roster.
func (r *roster) GetMemberCount() int { return r.slotsByHandle.count }

// GetMemberByHandle returns a roster member.
func (r *roster) GetMemberByHandle(handle uint32) (Member, bool) {
	if found := r.findByHandle(handle); found != nil {
		return found.Member, true
	}
	return Member{}, false
}

// GetMemberByID returns a roster member.
func (r *roster) GetMemberByID(id event.MembershipID) (Member, bool) {
	if slot := r.findSlotByID(&id); slot != noSlot && r.members[slot].isPresent() {
		return r.members[slot].Member, true
	}
	return Member{}, false
}

// ListMembers iterates over the roster.
func (r *roster) ListMembers() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for slot := range r.members {
			if r.members[slot].isPresent() && !yield(r.members[slot].Member) {
				return
			}
		}
	}
}

// IsSender reports whether the roster lists the ring's own membership as a sender.
func (r *roster) IsSender() bool { return r.isSender }

func (r *roster) findByHandle(handle uint32) *member {
	if slot := r.slotsByHandle.findSlot(handle, nil); slot != noSlot {
		return &r.members[slot]
	}
	return nil
}

func (r *roster) findSlotByID(id *event.MembershipID) int32 {
	return r.slotsByID.findSlot(hashID(id), func(slot int32) bool { return r.members[slot].ID == *id })
}

// getOwnOrigin returns the home server. The roster must contain the ring's own membership.
func (r *roster) getOwnOrigin() *origin { return &r.origins[r.ownOriginIndex] }

func (r *roster) ensureOrigin(handle uint32) int32 {
	index := r.originIndexes.findSlot(handle, nil)
	if index == noSlot {
		index, r.origins = int32(len(r.origins)), append(r.origins, origin{})
		r.originIndexes.addSlot(handle, index)
	}
	return index
}

// ApplyDelta applies removals, then members, then confirmations.
func (r *Ring) ApplyDelta(now clock.Time, delta Update) {
	for _, removal := range delta.Removals {
		slot := r.slotsByHandle.findSlot(removal.Handle, nil)
		if slot == noSlot {
			continue
		}
		cause := causeLeave
		if removal.IsByModerator {
			cause = causeModerator
		}
		r.removeMember(now, slot, departure{cause: cause, mayReturn: removal.MayReturn, confirmedAt: removal.ConfirmedAt, writtenAt: delta.WrittenAt})
	}
	var movedHandles []uint32
	for _, entry := range delta.Members {
		if known := r.findByHandle(entry.Handle); known != nil {
			if known.Origin != entry.Origin {
				r.moveMember(known, entry)
				movedHandles = append(movedHandles, entry.Handle)
			}
			r.updateMember(now, known, entry)
		} else if _, isDuplicate := r.GetMemberByID(entry.ID); !isDuplicate {
			r.addMember(now, entry)
		}
	}
	wasExpired := r.mayHaveExpired(now)
	r.applyConfirmations(delta)
	r.inferRenewal()
	if wasExpired && !r.mayHaveExpired(now) {
		r.forgetDeliveries()
	}
	for _, handle := range movedHandles {
		r.exchangeMissedKeys(now, r.findByHandle(handle))
	}
	for _, entry := range delta.Members {
		if known := r.findByHandle(entry.Handle); known != nil && known.isOwed && r.IsSender() && !r.origins[known.originIndex].isFresh(now) {
			r.hasStaleJoiner = true
		}
	}
}

// ApplySnapshot replaces the roster. After the first snapshot it also repeats the ring's unconfirmed
// keys and requests those of all senders, since either may have been lost with the previous connection.
func (r *Ring) ApplySnapshot(now clock.Time, snapshot Update) {
	if r.hasSnapshot {
		if r.mayHaveExpired(now) {
			r.forgetDeliveries()
		}
		r.removeAbsentMembers(now, snapshot)
		r.resumedAt = now
	} else {
		// The spare capacity saves the first joiners after this one from copying the table.
		count := len(snapshot.Members) * 9 / 8
		r.members, r.keys = make([]member, 0, count), make([]heldKey, 1, count+1)
		r.slotsByHandle.reserveEntries(count)
		r.slotsByID.reserveEntries(count)
	}
	r.slotsByHandle.removeAll()
	r.originIndexes.removeAll()
	r.origins, r.requester = r.inlineOrigins[:0], requester{pace: r.pace}
	for _, entry := range snapshot.Members {
		if slot := r.findSlotByID(&entry.ID); slot != noSlot && r.members[slot].isPresent() {
			r.linkMember(slot, entry)
			r.updateMember(now, &r.members[slot], entry)
		} else {
			r.addMember(now, entry)
		}
		if r.hasSnapshot {
			r.requestUnconfirmedKeys(now, r.findByHandle(entry.Handle))
		}
	}
	r.applyConfirmations(snapshot)
	r.inferRenewal()
	r.oweToAllOrigins(owedBoth)
	r.hasSnapshot = true
}

// inferRenewal updates renewedAt from the home server's confirmation. It ignores confirmations just after a
// resume, because a server in a crash loop sends those without ever renewing.
func (r *Ring) inferRenewal() {
	if r.ownSlot != noSlot && (r.resumedAt == 0 || r.getOwnOrigin().confirmedAt >= r.resumedAt.Add(maxUnreadyDuration)) {
		r.renewedAt = max(r.renewedAt, r.getOwnOrigin().confirmedAt)
	}
}

// mayHaveExpired reports whether other servers may have expired this membership. Their devices then drop its keys.
func (r *Ring) mayHaveExpired(now clock.Time) bool {
	return r.ownSlot != noSlot && now >= r.renewedAt.Add(limits.EntryTTL) && !r.getOwnOrigin().isFresh(now)
}

// forgetDeliveries makes every key unconfirmed and owed.
func (r *Ring) forgetDeliveries() {
	for slot := range r.members {
		r.members[slot].delivery = delivery{}
	}
	r.oweToAllOrigins(owedBoth)
}

func (r *Ring) removeAbsentMembers(now clock.Time, snapshot Update) {
	isListed := make([]bool, len(r.members))
	for _, entry := range snapshot.Members {
		if slot := r.findSlotByID(&entry.ID); slot != noSlot {
			isListed[slot] = true
		}
	}
	for slot := range r.members {
		if r.members[slot].isPresent() && !isListed[slot] {
			r.removeMember(now, int32(slot), departure{cause: causeAbsence, mayReturn: true, writtenAt: snapshot.WrittenAt})
		}
	}
}

func (r *Ring) addMember(now clock.Time, entry Member) {
	slot := r.findSlotByID(&entry.ID)
	isReturning := slot != noSlot
	if isReturning && now >= r.members[slot].expiresAt {
		r.freeMember(slot)
		isReturning = false
	}
	if !isReturning {
		slot = r.allocateSlot()
		r.slotsByID.addSlot(hashID(&entry.ID), slot)
		r.members[slot].droppedGeneration = r.archive.getState(entry.ID).droppedGeneration
	}
	added := &r.members[slot]
	added.slot, added.isAbsent = slot, false
	added.Member, added.expiresAt = Member{ID: entry.ID, PublicKey: entry.PublicKey}, Never
	if entry.ID == r.options.ID {
		r.ownSlot = slot
	}
	r.linkMember(slot, entry)
	r.updateMember(now, added, entry)
	r.oweToMember(added)
	if isReturning {
		// The sender may have rotated meanwhile, without ever seeing this device leave.
		r.requestUnconfirmedKeys(now, added)
	}
}

func (r *roster) allocateSlot() int32 {
	if count := len(r.freeSlots); count > 0 {
		slot := r.freeSlots[count-1]
		r.freeSlots = r.freeSlots[:count-1]
		return slot
	}
	r.members = extendTable(r.members)
	return int32(len(r.members) - 1)
}

// extendTable appends a zero element. It doubles a full table, whereas append adds a quarter to a
// large one, and so copies it three times as often while a call fills.
func extendTable[T any](table []T) []T {
	if len(table) == cap(table) {
		table = append(make([]T, 0, 2*len(table)+1), table...)
	}
	return append(table, *new(T))
}

// linkMember indexes the member in slot under the member and origin handles in entry.
func (r *Ring) linkMember(slot int32, entry Member) {
	linked := &r.members[slot]
	linked.Handle, linked.awaitedAt, linked.requestableAt, linked.requestCount = entry.Handle, 0, 0, 0
	r.slotsByHandle.addSlot(entry.Handle, slot)
	r.linkOrigin(linked, entry.Origin)
}

// linkOrigin counts a member, and the generations that it holds, under an origin.
func (r *Ring) linkOrigin(linked *member, originHandle uint32) {
	linked.Origin, linked.originIndex = originHandle, r.ensureOrigin(originHandle)
	linked.isOwed, linked.isUnreported, linked.reportIDs = false, false, [generationSlotCount]uint32{}
	if linked.slot == r.ownSlot {
		r.ownOriginIndex = linked.originIndex
	}
	home := &r.origins[linked.originIndex]
	home.memberCount++
	for held := range r.listGenerations {
		if held.isHeldBy(linked) {
			home.holderCounts[held.generationSlot]++
		}
	}
}

func (r *Ring) updateMember(now clock.Time, updated *member, entry Member) {
	updated.AcceptsBuckets = entry.AcceptsBuckets
	if updated.StageRole != entry.StageRole {
		updated.StageRole = entry.StageRole
		r.forgetChecks(&updated.ID)
	}
	r.setSender(now, updated, entry.IsSender)
	r.SetBlocked(now, updated.Handle, entry.IsBlocked)
	r.awaitKey(now, updated)
}

func (r *Ring) setSender(now clock.Time, updated *member, isSender bool) {
	switch {
	case isSender && !updated.IsSender:
		r.senderCount++
		updated.sendingUntil = Never
		if updated.newestKey != 0 {
			// The first frames of a returning speaker can overtake its key. All members would ask for it at once.
			updated.requestableAt = max(updated.requestableAt, now.Add(r.getKeyArrivalTimeout(now)))
		}
	case !isSender && updated.IsSender:
		r.senderCount--
		updated.sendingUntil = now.Add(departedRetention)
		r.forgetChecks(&updated.ID)
	}
	updated.IsSender = isSender
	if updated.ID == r.options.ID {
		r.isSender = isSender
		if !isSender {
			r.current, r.interim, r.pending, r.generations = nil, nil, nil, [generationSlotCount]generation{}
			r.buckets.byNumber = nil
		}
	}
}

// SetBlocked changes Member.IsBlocked. Blocking a holder of a key counts as a moderator's removal.
func (r *Ring) SetBlocked(now clock.Time, handle uint32, isBlocked bool) {
	target := r.findByHandle(handle)
	if target == nil || target.IsBlocked == isBlocked || target.ID == r.options.ID {
		return
	}
	target.IsBlocked = isBlocked
	if isBlocked {
		r.forgetChecks(&target.ID)
		r.freezeHolder(now, target, departure{cause: causeModerator, writtenAt: now})
	} else {
		r.oweToMember(target)
	}
}

func (r *Ring) removeMember(now clock.Time, slot int32, departed departure) {
	removed := &r.members[slot]
	r.freezeHolder(now, removed, departed)
	r.setSender(now, removed, false)
	removed.sendingUntil = min(removed.sendingUntil, now.Add(departedDecryptionDuration))
	r.origins[removed.originIndex].memberCount--
	r.slotsByHandle.removeSlot(removed.Handle, slot)
	r.forgetChecks(&removed.ID)
	if slot == r.ownSlot {
		r.ownSlot = noSlot
	}
	removed.expiresAt, removed.isAbsent = now.Add(departedRetention), departed.cause == causeAbsence
	if departed.mayReturn {
		removed.expiresAt = now.Add(hiddenRetention)
	}
	if departed.cause == causeModerator {
		r.freeMember(slot)
	} else {
		r.firstExpiryAt = min(r.firstExpiryAt, removed.expiresAt)
	}
}

func (r *Ring) freeMember(slot int32) {
	freed := &r.members[slot]
	r.archiveWindows(freed)
	r.dropKeys(freed, &freed.newestKey)
	r.slotsByID.removeSlot(hashID(&freed.ID), slot)
	*freed = member{}
	if int(slot) < len(r.keyCiphers) {
		clear(r.keyCiphers[slot][:])
	}
	r.freeSlots = append(r.freeSlots, slot)
}

func (r *Ring) applyConfirmations(update Update) {
	for _, confirmation := range update.Confirmations {
		index := r.ensureOrigin(confirmation.Origin)
		confirmed := &r.origins[index]
		confirmed.confirmedAt = max(confirmed.confirmedAt, confirmation.ConfirmedAt)
		confirmed.isSilent = update.WrittenAt > confirmed.confirmedAt.Add(limits.SilentOriginAge)
		if confirmed.hasLinkEpoch && confirmed.linkEpoch != confirmation.LinkEpoch {
			confirmed.owed = owedBoth
		}
		confirmed.linkEpoch, confirmed.hasLinkEpoch, confirmed.refusesBuckets = confirmation.LinkEpoch, true, confirmation.RefusesBuckets
	}
	for extended := range r.listGenerations {
		oldest := r.getOwnOrigin().confirmedAt
		for index := range r.origins {
			if r.origins[index].holderCounts[extended.generationSlot] > 0 {
				oldest = min(oldest, r.origins[index].confirmedAt)
			}
		}
		// confirmedAt never decreases: a restarted home server may report an older confirmation, but its earlier
		// one is still true.
		extended.confirmedAt = max(extended.confirmedAt, oldest)
	}
}
