package keyring

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/sframe"
)

const (
	// generationSlotCount is the number of generations that a sender has at once: the current, the interim and the pending
	// one. A generation slot indexes the state that members and origins keep for one of them.
	generationSlotCount = 3
	// exportedCounterCount is the range of frame counters that each ExportSenderKey reserves.
	exportedCounterCount = 1 << 32
)

// generation is one random key and its ratchet steps.
type generation struct {
	index          Index
	secret         [32]byte
	generationSlot int
	// cipher is derived at the first frame of a step.
	cipher    sframe.Cipher
	hasCipher bool
	// sequences has each track's next sequence number. They continue across steps, so that a receiver
	// needs one replay window for each track of a generation.
	sequences trackTable[uint64]
	// stepUsedAt is the first use of the present step, or zero.
	stepUsedAt clock.Time

	// confirmedAt is a lower bound of the confirmations of all holders that are still in the roster,
	// the ring's own membership included.
	confirmedAt clock.Time
	// frozenUntil is the bound on valid_until that no confirmation can extend, or Never.
	frozenUntil clock.Time

	// The remaining fields are inputs of the rotation policy only.
	createdAt, firstDepartureAt, lastDepartureAt clock.Time
	// installedAt is zero unless the ring is step-limited; see awaitInstallation.
	installedAt clock.Time
	// slack is that of the bundle in which it is drawn.
	slack time.Duration
	// awaitedSince is the last bundle whose reports the switch to this generation waits for.
	awaitedSince clock.Time
	// moderatedAt is the first removal of a holder by a moderator, or zero.
	moderatedAt        clock.Time
	departedCount      int
	jitter             uint16
	needsUrgentReports bool
}

// getValidUntil returns the time from which g must not encrypt, or zero if g is nil.
func (g *generation) getValidUntil() clock.Time {
	if g == nil {
		return 0
	}
	return min(g.confirmedAt.Add(limits.KeyValidity), g.frozenUntil)
}

func (g *generation) isHeldBy(holder *member) bool {
	return holder.heldGenerations[g.generationSlot] == g.index.GetGeneration()
}

type sender struct {
	// Both point into generations, and are nil unless the ring's own membership is a sender.
	current, pending *generation
	// interim, in a call of few senders, is a pending generation that a ban has replaced. It still becomes current at its
	// early switch time, unless its successor does so first. So the ban does not prolong the lockout of earlier leavers.
	interim          *generation
	generationCount  uint64
	lastReportID     uint32
	keepAliveAskedAt clock.Time
	// hasStaleJoiner is true if a member was added under a stale confirmation since keepAliveAskedAt.
	hasStaleJoiner bool
	// isStepLimited is true from the first ExportStepLimitedKey.
	isStepLimited bool
	// generations is indexed by generation slot.
	generations [generationSlotCount]generation
	buckets     bucketTable
}

func (s *sender) listGenerations(yield func(*generation) bool) {
	for _, listed := range [...]*generation{s.current, s.interim, s.pending} {
		if listed != nil && !yield(listed) {
			return
		}
	}
}

// GetSenderIndex returns the index of the current key, or zero, and the time from which it must not
// encrypt.
func (r *Ring) GetSenderIndex() (index Index, validUntil clock.Time) {
	if r.current == nil {
		return 0, 0
	}
	return r.current.index, r.current.getValidUntil()
}

// Encrypt is EncryptTrack on track 0.
func (r *Ring) Encrypt(now clock.Time, plaintext []byte) ([]byte, error) {
	return r.EncryptTrack(now, 0, plaintext)
}

// EncryptTrack returns a frame under the current key, or ErrMuted.
func (r *Ring) EncryptTrack(now clock.Time, track Track, plaintext []byte) ([]byte, error) {
	used, counter, err := r.reserveCounters(now, track, 1)
	if err != nil {
		return nil, err
	}
	if !used.hasCipher {
		used.cipher, used.hasCipher = sframe.NewCipher(uint64(used.index), used.secret[:]), true
	}
	return used.cipher.Seal(nil, counter, r.options.ID[:], plaintext), nil
}

// ExportSenderKey returns the current key, or ErrMuted. It reserves 2^32 frame counters of track from
// firstCounter for the caller, under every step of the key's generation.
func (r *Ring) ExportSenderKey(now clock.Time, track Track) (key Key, firstCounter uint64, err error) {
	used, firstCounter, err := r.reserveCounters(now, track, exportedCounterCount)
	if err != nil {
		return Key{}, 0, err
	}
	return Key{Sender: r.options.ID, Index: used.index, Secret: used.secret, ValidUntil: used.getValidUntil()}, firstCounter, nil
}

// reserveCounters is the only source of frame counters, so no nonce repeats. A track that has used half
// of its counters freezes the generation, so that a successor is in place before they run out.
func (r *Ring) reserveCounters(now clock.Time, track Track, count uint64) (used *generation, firstCounter uint64, err error) {
	used, err = r.useCurrent(now)
	if err != nil {
		return nil, 0, err
	}
	sequence := used.sequences.ensureEntry(track)
	if *sequence+count > sequenceLimit {
		return nil, 0, ErrMuted
	}
	if *sequence >= sequenceLimit/2 {
		used.frozenUntil = min(used.frozenUntil, now.Add(limits.KeyValidity))
	}
	firstCounter = uint64(track)<<sequenceBitCount | *sequence
	*sequence += count
	return used, firstCounter, nil
}

// useCurrent returns the generation to encrypt with. Every frame and every export gets its key here. It switches
// to the pending generation itself when that is due, so that no frame depends on a timer firing in time.
func (r *Ring) useCurrent(now clock.Time) (*generation, error) {
	if now >= r.getDeadlineSwitchTime() {
		r.switchToPending()
	}
	if now >= r.current.getValidUntil() {
		return nil, ErrMuted
	}
	r.current.stepUsedAt = cmp.Or(r.current.stepUsedAt, now)
	return r.current, nil
}

type departureCause int

const (
	causeLeave departureCause = iota
	causeModerator
	// causeAbsence is a member that a snapshot omits. The reason is unknown, and may be a ban.
	causeAbsence
)

type departure struct {
	cause                  departureCause
	mayReturn              bool
	confirmedAt, writtenAt clock.Time
}

// freezeHolder freezes each generation that a departing member holds, at that member's last confirmation.
func (r *Ring) freezeHolder(now clock.Time, holder *member, departed departure) {
	home := &r.origins[holder.originIndex]
	for held := range r.listGenerations {
		if !held.isHeldBy(holder) {
			continue
		}
		confirmedAt := max(held.confirmedAt, home.confirmedAt, departed.confirmedAt)
		if departed.cause != causeLeave {
			confirmedAt = min(confirmedAt, departed.writtenAt.Add(-limits.RemovalBackdating))
		}
		if departed.cause == causeModerator {
			held.moderatedAt = cmp.Or(held.moderatedAt, now)
		}
		held.frozenUntil = min(held.frozenUntil, confirmedAt.Add(limits.KeyValidity))
		held.firstDepartureAt, held.lastDepartureAt = cmp.Or(held.firstDepartureAt, now), now
		held.departedCount++
		home.holderCounts[held.generationSlot]--
	}
	holder.heldGenerations = [generationSlotCount]uint64{}
}

func (r *Ring) advanceGenerations(now clock.Time) {
	if now >= r.getEarlySwitchTime(r.interim, now) {
		r.switchTo(r.interim)
	}
	r.switchIfDue(now)
	if now >= r.getRotationTime(now) {
		r.rotateGeneration(now)
		r.switchIfDue(now)
	}
}

func (r *Ring) switchIfDue(now clock.Time) {
	if now >= r.getSwitchTime(now) {
		r.switchToPending()
	}
}

// rotateGeneration draws a pending generation, which replaces any earlier one.
func (r *Ring) rotateGeneration(now clock.Time) {
	var random [34]byte
	r.options.FillRandom(random[:])
	r.generationCount++
	created := generation{
		index: Index(r.generationCount << stepBitCount), secret: [32]byte(random[:]), jitter: binary.BigEndian.Uint16(random[32:]),
		createdAt: now, confirmedAt: r.getOwnOrigin().confirmedAt, frozenUntil: Never,
	}
	if r.current != nil {
		if r.interim == nil && r.current.departedCount > 0 && r.getEarlySwitchTime(r.pending, now) != Never {
			r.interim, r.pending.frozenUntil = r.pending, min(r.pending.frozenUntil, now.Add(limits.KeyValidity))
			r.oweFormerPending()
		}
		created.generationSlot = r.findFreeSlot()
		created.needsUrgentReports = r.GetMemberCount() <= maxReportedCallSize || cmp.Or(r.pending, r.current).moderatedAt != 0
		// Receivers drop a generation supersededRetention after they get a later one.
		r.current.frozenUntil = min(r.current.frozenUntil, now.Add(limits.KeyValidity))
		if !created.needsUrgentReports && !r.hasFewSenders() {
			created.slack = min(max(r.current.getValidUntil().Sub(now)-rotationLead, 0), maxSlack).Truncate(time.Millisecond)
		}
	}
	isSeeded := r.seedGeneration(&created, cmp.Or(r.pending, r.current))
	if r.pending != nil && r.pending != r.interim {
		*r.pending = generation{}
	}
	r.generations[created.generationSlot], r.pending = created, &r.generations[created.generationSlot]
	if isSeeded {
		r.buckets.drawn = r.pending
	}
	for index := range r.origins {
		r.origins[index].holderCounts[created.generationSlot] = 0
	}
	r.oweToAllOrigins(owedPending)
}

func (r *Ring) switchToPending() {
	r.switchTo(r.pending)
	r.pending = nil
	r.oweFormerPending()
}

// oweFormerPending keeps a generation owed to the origins that lack it, although it is no longer the pending one.
func (r *roster) oweFormerPending() {
	for index := range r.origins {
		if r.origins[index].owed == owedPending {
			r.origins[index].owed = owedBoth
		}
	}
}

type owedKeys uint8

const (
	owedNone owedKeys = iota
	owedPending
	owedBoth
)

func (r *Ring) oweToAllOrigins(owed owedKeys) {
	for index := range r.origins {
		target := &r.origins[index]
		target.owed, target.isReportAwaited, target.awaitedReportID = max(target.owed, owed), true, 0
	}
}

func (r *Ring) oweToMember(target *member) {
	// Before the first generation there is nothing to record, because that one is sent to all members.
	if r.current != nil && !target.isOwed {
		home := &r.origins[target.originIndex]
		target.isOwed, home.owedHandles = true, append(home.owedHandles, target.Handle)
	}
}

// distributeKeys encrypts the unconfirmed keys that are owed to members of fresh origins.
func (r *Ring) distributeKeys(now clock.Time) (bundles []Bundle) {
	var currentRecipients, interimRecipients []*member
	// In a large call, a report for each sender's key to a joiner would double the cost of a join.
	needsReports := r.GetMemberCount() <= maxSmallCallSize
	recipients := r.collectRecipients(now)
	pendingRecipients := recipients[:0]
	for _, recipient := range recipients {
		owed := r.origins[recipient.originIndex].owed
		// A current key that has expired is still sent, because a later confirmation can extend it.
		if r.current != nil && (recipient.isOwed || owed == owedBoth) && !r.current.isDeliveredTo(recipient) {
			currentRecipients = append(currentRecipients, recipient)
		}
		if r.interim != nil && (recipient.isOwed || owed == owedBoth) && !r.interim.isDeliveredTo(recipient) {
			interimRecipients = append(interimRecipients, recipient)
			if owed == owedBoth {
				r.interim.awaitedSince = now
			}
		}
		if r.pending != nil && !r.pending.isDeliveredTo(recipient) {
			pendingRecipients = append(pendingRecipients, recipient)
		}
		recipient.isOwed, needsReports = false, needsReports || owed != owedNone
	}
	if len(currentRecipients) > 0 {
		r.ratchetForJoiners(now, currentRecipients)
		bundles = append(bundles, r.sealBundle(r.current, currentRecipients, needsReports))
	}
	if len(interimRecipients) > 0 {
		bundles = append(bundles, r.sealBundle(r.interim, interimRecipients, needsReports))
	}
	var pendingReportID uint32
	if len(pendingRecipients) > 0 {
		bundle := r.sealBundle(r.pending, pendingRecipients, needsReports)
		isAwaited := r.awaitReports(pendingRecipients, bundle.ReportID)
		if isAwaited {
			r.pending.awaitedSince, bundle.CanDeferReport = now, !r.pending.needsUrgentReports
		}
		if r.pending.createdAt == now {
			bundle.Slack = r.pending.slack
		}
		bundles, pendingReportID = append(bundles, bundle), bundle.ReportID
	}
	r.clearOwedOrigins(now, pendingReportID)
	r.buckets.forgetSeed()
	return bundles
}

// awaitReports makes the switch to the pending generation wait for reportID from each origin whose members all get
// that key now, if one of them holds the current generation. It reports whether there is such an origin.
func (r *Ring) awaitReports(recipients []*member, reportID uint32) (isAwaited bool) {
	for _, recipient := range recipients {
		if home := &r.origins[recipient.originIndex]; home.owed != owedNone && home.isReportAwaited && home.holderCounts[r.current.generationSlot] > 0 {
			home.awaitedReportID, isAwaited = reportID, true
		}
	}
	return isAwaited
}

// collectRecipients returns the members that are owed a key and may get one, by ascending handle,
// with their pairwise keys derived.
func (r *Ring) collectRecipients(now clock.Time) (recipients []*member) {
	isWholeOriginOwed := false
	for index := range r.origins {
		source := &r.origins[index]
		if !source.isFresh(now) {
			continue
		}
		isWholeOriginOwed = isWholeOriginOwed || source.owed != owedNone
		for _, handle := range source.owedHandles {
			if owed := r.findByHandle(handle); owed != nil && source.owed == owedNone && owed.originIndex == int32(index) {
				recipients = append(recipients, owed)
			}
		}
	}
	if isWholeOriginOwed {
		recipients = slices.Grow(recipients, r.GetMemberCount())
	}
	for slot := 0; isWholeOriginOwed && slot < len(r.members); slot++ {
		if owed := &r.members[slot]; owed.isPresent() && r.origins[owed.originIndex].owed != owedNone && r.origins[owed.originIndex].isFresh(now) {
			recipients = append(recipients, owed)
		}
	}
	var queue []*member
	for _, recipient := range recipients {
		if !recipient.IsBlocked && recipient.ID != r.options.ID {
			queue = r.queueAgreement(queue, recipient)
		}
	}
	r.runAgreements(queue)
	recipients = slices.DeleteFunc(recipients, func(recipient *member) bool {
		isExcluded := recipient.IsBlocked || recipient.agreement != agreementComplete
		recipient.isOwed = recipient.isOwed && !isExcluded
		return isExcluded
	})
	slices.SortFunc(recipients, func(a, b *member) int { return cmp.Compare(a.Handle, b.Handle) })
	return slices.Compact(recipients)
}

// clearOwedOrigins records that the fresh origins have been sent their keys. The switch stops waiting for those
// that awaitReports did not assign pendingReportID. A later joiner there gets both keys together, and must not
// make it wait again.
func (r *Ring) clearOwedOrigins(now clock.Time, pendingReportID uint32) {
	for index := range r.origins {
		served := &r.origins[index]
		if !served.isFresh(now) {
			continue
		}
		if served.owed != owedNone {
			served.isReportAwaited = pendingReportID != 0 && served.awaitedReportID == pendingReportID
		}
		served.owed, served.owedHandles = owedNone, served.owedHandles[:0]
	}
}

// ratchetForJoiners advances the current key if a new holder could otherwise read frames older than
// limits.RatchetInterval. A member joined before the ring saw it, however late that was, so the
// bound also holds from its join (P7).
func (r *Ring) ratchetForJoiners(now clock.Time, recipients []*member) {
	current := r.current
	isJoiner := func(recipient *member) bool { return !current.isHeldBy(recipient) }
	if current.stepUsedAt == 0 || now < current.stepUsedAt.Add(limits.RatchetInterval) || !slices.ContainsFunc(recipients, isJoiner) {
		return
	}
	current.index, current.secret, current.hasCipher, current.stepUsedAt = current.index+1, ratchetSecret(current.secret, 1), false, 0
	if current.index.GetStep() >= rotationStep {
		current.frozenUntil = min(current.frozenUntil, now.Add(limits.KeyValidity))
	}
}

// sealBundle encrypts a key for recipients, and records each as a holder. No key leaves the ring for another
// member in any other way.
func (r *Ring) sealBundle(sealed *generation, recipients []*member, needsReports bool) Bundle {
	bundle := Bundle{
		Index: sealed.index, CanDeferReport: true,
		Recipients: make([]uint32, 0, len(recipients)), Ciphertexts: make([]byte, 0, len(recipients)*limits.KeyCiphertextSize),
	}
	if needsReports {
		r.lastReportID++
		bundle.ReportID = r.lastReportID
	}
	for _, recipient := range recipients {
		if !sealed.isHeldBy(recipient) {
			home := &r.origins[recipient.originIndex]
			recipient.heldGenerations[sealed.generationSlot] = sealed.index.GetGeneration()
			recipient.reportIDs[sealed.generationSlot], recipient.isConfirmed[sealed.generationSlot] = 0, false
			home.holderCounts[sealed.generationSlot]++
			sealed.confirmedAt = min(sealed.confirmedAt, home.confirmedAt)
		}
		if needsReports {
			r.expectReport(recipient, sealed.generationSlot, bundle.ReportID)
		}
	}
	if sealed == r.buckets.drawn {
		recipients = r.sealForBuckets(&bundle, recipients)
	}
	nonce := newNonce(keyrecord.Plain, sealed.index)
	for _, recipient := range recipients {
		// Whatever made this record necessary may have cost the recipient its bucket key too (P5).
		recipient.enrolment = enrolment{}
		bundle.Recipients = append(bundle.Recipients, recipient.Handle)
		bundle.Ciphertexts = r.getKeyCipher(recipient, useSend).Seal(bundle.Ciphertexts, nonce[:], sealed.secret[:], nil)
	}
	return bundle
}
