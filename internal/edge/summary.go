package edge

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A listener may follow a summary of the roster: the senders, the moderators, recorders and captioners, itself and a count.
// The summary has a change log of its own, so another listener's join or leave visits no outbox that follows it, and causes
// no write. The count and the home server's departures go with the next write, at the latest the answer to a keep-alive.
//
// A sender needs the whole roster to lock out its leavers (P4). So the write that first shows a device its own entry as
// a sender is a whole snapshot.

// summaryRetention is how long a former sender or moderator stays in the summary. Its last frames decrypt meanwhile, and a
// ban still erases its keys. Its removal from the summary then erases them.
const summaryRetention = 20 * time.Second

// One resume that reports a departure repairs its loss with the server's disk. So each goes to reporterCount to twice that of the summary's
// outboxes, whatever their number. maxLoggedDepartureCount covers the leaves of an edge's devices between two keep-alives.
const reporterCount, maxLoggedDepartureCount = 64, 16 * limits.MaxDepartureCount

// summaryView exists from the first outbox that follows it. The room's mutex guards it.
type summaryView struct {
	changeLog
	// listings has the members of the summary. A member that returns to it gets a new listing.
	listings map[*member]*listing
	// expiring has the members whose member.inSummaryUntil was finite when they were appended, in the order of that time.
	expiring []expiringMember
	// departures has the last leaves on this server of members outside the summary.
	departures []departure
}

type expiringMember struct {
	member *member
	at     clock.Time
}

type departure struct{ version, prefix, proof uint64 }

// followsSummary relies on the order of room.outboxes.
func (o *outbox) followsSummary() bool { return o.index < o.room.summaryOutboxCount }

func (o *outbox) getChangeLog() *changeLog {
	if o.followsSummary() {
		return &o.room.summary.changeLog
	}
	return &o.room.changeLog
}

// setFollowsSummary moves the outbox across the boundary between the two parts of room.outboxes.
func (o *outbox) setFollowsSummary(followsSummary bool) {
	r, boundary := o.room, o.room.summaryOutboxCount
	switch {
	case followsSummary == o.followsSummary():
		return
	case followsSummary:
		r.summaryOutboxCount++
	default:
		r.summaryOutboxCount--
		boundary--
	}
	other := r.outboxes[boundary]
	r.outboxes[o.index], r.outboxes[boundary], other.index, o.index = other, o, o.index, boundary
}

// selectView applies Join.prefers_summary. It reports whether the device's roster is of the selected view, so that a
// delta can continue it.
func (o *outbox) selectView(prefersSummary bool, now clock.Time) (isDeviceView bool) {
	r := o.room
	followsSummary := prefersSummary && !o.isSender && r.moderators != nil
	if followsSummary && r.summary == nil {
		r.summary = &summaryView{changeLog: changeLog{oldestVersion: r.version}, listings: map[*member]*listing{}}
		for _, row := range r.byHandle {
			if now < row.member.inSummaryUntil {
				r.summary.addMember(row.member, 0)
				r.summary.scheduleExpiry(row.member)
			}
		}
	}
	o.setFollowsSummary(followsSummary)
	return followsSummary == prefersSummary
}

func (v *summaryView) addMember(added *member, version uint64) *listing {
	v.listings[added] = &listing{handle: added.handle, encoded: added.encoded, addedVersion: version}
	v.lastAddedVersion = max(v.lastAddedVersion, version)
	added.origin.summaryCount++
	return v.listings[added]
}

func (v *summaryView) scheduleExpiry(listed *member) {
	if at := listed.inSummaryUntil; at != never {
		index, _ := slices.BinarySearchFunc(v.expiring, at, func(queued expiringMember, at clock.Time) int { return cmp.Compare(queued.at, at) })
		v.expiring = slices.Insert(v.expiring, index, expiringMember{listed, at})
	}
}

// replaceExpiredSender makes a new member count as a former sender, if it is its server's first since a sender's entry expired.
// A device reports that sender as cut off until its roster gets a member of that server, so a summary must get one too.
func (m *member) replaceExpiredSender() {
	if m.origin.hasExpiredSender {
		m.origin.hasExpiredSender, m.inSummaryUntil = false, never
	}
}

// updateSummary follows a change of a member's entry, with isEntryChanged, or of the moderators.
func (r *room) updateSummary(changed *member, isEntryChanged bool, now clock.Time, news *changeSummary) {
	isListed := changed.isSender || changed.stageRole == pb.StageRole_STAGE_ROLE_FLOOR || r.isModerator(changed.userID) || event.IsAutomated(changed.profile.Kind)
	startsExpiry := !isListed && changed.inSummaryUntil == never
	if isListed {
		changed.inSummaryUntil = never
	} else if startsExpiry {
		changed.inSummaryUntil = now.Add(summaryRetention)
	}
	v := r.summary
	if v == nil {
		return
	}
	if startsExpiry {
		v.scheduleExpiry(changed)
	}
	listed := v.listings[changed]
	switch {
	case listed == nil && now < changed.inSummaryUntil:
		listed = v.addMember(changed, r.version)
	case listed == nil || !isEntryChanged:
		return
	}
	listed.encoded, news.hasSummaryChange = changed.encoded, true
	v.recordChange(listed, r.version, now)
}

// setModerators applies RoomUpdate.moderators, which is nil if they have not changed.
func (r *room) setModerators(moderators *pb.Moderators, now clock.Time, news *changeSummary) {
	if moderators == nil || r.moderators != nil && slices.Equal(moderators.UserIds, r.moderators.UserIds) {
		return
	}
	r.moderators, r.hands.hasModerators = moderators, false
	for _, row := range r.byHandle {
		r.updateSummary(row.member, false, now, news)
	}
}

// recordRemoval follows the removal of a member from the roster. v may be nil.
func (v *summaryView) recordRemoval(removed *member, removal *pb.Removal, now clock.Time, news *changeSummary) {
	switch {
	case v == nil:
	case v.listings[removed] != nil:
		v.removeMember(removed, removed.encoded, removed.version, now)
		news.hasSummaryChange, news.isSummaryCritical = true, news.isSummaryCritical || event.IsByModerator(removal.Reason)
		if removal.Reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			v.oldestVersion = removed.version // See removeOmittedMembers.
		}
	case removal.DepartureProof != 0:
		v.departures = append(v.departures[max(len(v.departures)+1-maxLoggedDepartureCount, 0):], departure{removed.version, removed.prefix, removal.DepartureProof})
	}
}

func (v *summaryView) removeMember(removed *member, encodedRemoval []byte, version uint64, now clock.Time) {
	listed := v.listings[removed]
	delete(v.listings, removed)
	removed.origin.summaryCount--
	listed.isRemoved, listed.encoded = true, encodedRemoval
	v.recordChange(listed, version, now)
}

// expireSummary removes the members whose summaryRetention has ended. No write waits for that.
func (r *room) expireSummary(now clock.Time) {
	for v := r.summary; len(v.expiring) > 0 && v.expiring[0].at <= now; v.expiring = v.expiring[1:] {
		if expired := v.expiring[0].member; expired.inSummaryUntil <= now && v.listings[expired] != nil {
			r.version++
			v.removeMember(expired, wire.Encode(&pb.Removal{Handle: expired.handle, Reason: pb.LeaveReason_LEAVE_REASON_OUT_OF_VIEW}), r.version, now)
		}
	}
}

// scheduleSummaryNews is scheduleNews for the outboxes that follow the summary.
func (r *room) scheduleSummaryNews(news changeSummary, now clock.Time) {
	if news.hasConfirmation {
		for _, own := range r.outboxes[:r.summaryOutboxCount] {
			if own.mayHoldMembers {
				own.needsAllConfirmations = true
				own.writeBy(r.reserveIdleTime(now), budget.Update, now)
			}
		}
	}
	isSmallCall := len(r.byHandle) <= maxSmallCallSize
	if r.summaryOutboxCount == 0 || !news.hasSummaryChange && (!isSmallCall || !news.hasChange) {
		return
	}
	var dueAt clock.Time
	if news.isSummaryCritical || news.isOverdue || isSmallCall {
		dueAt = r.reserveUrgentTime(now)
	} else {
		dueAt = r.reserveIdleTime(now)
	}
	for _, own := range r.outboxes[:r.summaryOutboxCount] {
		own.writeBy(dueAt, budget.Update, now)
	}
}

// appendSummaryConfirmations appends the confirmations of this server and of the origins of the summary's members.
func (r *room) appendSummaryConfirmations(body []byte, field protowire.Number) []byte {
	for index, o := range r.origins {
		if o.summaryCount > 0 || index == 0 {
			body = r.appendConfirmation(body, field, o)
		}
	}
	return body
}

func (r *room) appendSummarySnapshot(frame *frameBuffer, own *outbox, now clock.Time) {
	body := wire.AppendBytes(frame.scratch[:0], snapshotMembersField, own.member.encoded)
	listings := make([]*listing, 0, len(r.summary.listings))
	for _, listed := range r.summary.listings {
		if listed.handle != own.member.handle {
			listings = append(listings, listed)
		}
	}
	slices.SortFunc(listings, func(a, b *listing) int { return cmp.Compare(a.handle, b.handle) })
	for _, listed := range listings {
		body = wire.AppendBytes(body, snapshotMembersField, listed.encoded)
	}
	body = r.appendSnapshotEnd(r.appendSummaryConfirmations(body, snapshotConfirmationsField), own, now)
	own.memberCount = len(r.byHandle)
	body = wire.AppendVarint(wire.AppendVarint(body, snapshotIsSummaryField, 1), memberCountField, uint64(own.memberCount))
	frame.appendBody(snapshotField, body)
	frame.scratch, frame.kind = body, writeSnapshot
}

// selectDepartures returns the departures since the version of own for which it is a reporter.
func (v *summaryView) selectDepartures(own *outbox) (selected []departure) {
	start, _ := slices.BinarySearchFunc(v.departures, own.version+1, func(logged departure, version uint64) int { return cmp.Compare(logged.version, version) })
	mask := uint64(1)<<bits.Len(uint(own.room.summaryOutboxCount/(2*reporterCount))) - 1
	for _, departed := range v.departures[start:] {
		if (departed.prefix^own.member.prefix)&mask == 0 {
			selected = append(selected, departed)
		}
	}
	return selected
}

// appendSummaryDifference is appendDifference for an outbox that follows the summary. A listener needs confirmations only
// to date new members and to ask for their keys, so the others wait for a keep-alive.
func (r *room) appendSummaryDifference(frame *frameBuffer, own *outbox, needsConfirmations bool, now clock.Time) {
	v := r.summary
	changes := v.listChanges(own.version)
	body := appendRemovals(frame.scratch[:0], changes, own.version, own.member.handle)
	removalsSize := len(body)
	body = appendMembers(body, changes, own.member.handle)
	if own.member.version > own.version {
		body = wire.AppendBytes(body, deltaMembersField, own.member.encoded)
	}
	if needsConfirmations || own.isResuming || len(body) > removalsSize {
		body = own.appendAges(r.appendSummaryConfirmations(body, deltaConfirmationsField), now)
	}
	departures, isCountChanged := v.selectDepartures(own), own.isResuming || own.memberCount != len(r.byHandle)
	if len(body) == 0 && len(departures) == 0 && !isCountChanged && !own.lease.isLagging() {
		return
	}
	body = r.appendDeltaEnd(frame, body, own)
	if isCountChanged {
		own.memberCount = len(r.byHandle)
		body = wire.AppendVarint(body, memberCountField, uint64(own.memberCount))
	}
	if len(departures) > 0 {
		body = wire.AppendHeader(body, deltaDepartedPrefixesField, 8*len(departures))
		for _, departed := range departures {
			body = binary.LittleEndian.AppendUint64(body, departed.prefix)
		}
		body = wire.AppendHeader(body, deltaDepartureProofsField, 8*len(departures))
		for _, departed := range departures {
			body = binary.LittleEndian.AppendUint64(body, departed.proof)
		}
	}
	frame.appendBody(deltaField, body)
	frame.scratch = body
}
