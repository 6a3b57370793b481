package keyring

import (
	"slices"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// delivery records which of the ring's own keys have arrived at one member. Both arrays are indexed by generation
// slot, and refer to the generation in member.heldGenerations. A member that may have lost those keys may have lost its
// bucket key too, so the enrolment is cleared with them (P5).
type delivery struct {
	// reportIDs has the report that will confirm the key, or zero.
	reportIDs   [generationSlotCount]uint32
	isConfirmed [generationSlotCount]bool
	enrolment
}

// isDeliveredTo reports whether holder has acknowledged the generation.
func (g *generation) isDeliveredTo(holder *member) bool {
	return g.isHeldBy(holder) && holder.isConfirmed[g.generationSlot]
}

// HandleRequest answers a KeyRequest with the current and pending keys, for roster members only.
func (r *Ring) HandleRequest(request Request) {
	for _, handle := range request.Handles {
		if source := r.findByHandle(handle); source != nil {
			if !request.IsConditional {
				source.delivery = delivery{}
			}
			r.oweToMember(source)
		}
	}
}

// expectReport records that the delivery report with reportID will confirm that recipient has the key in
// generationSlot.
func (r *Ring) expectReport(recipient *member, generationSlot int, reportID uint32) {
	recipient.reportIDs[generationSlot] = reportID
	if !recipient.isUnreported {
		home := &r.origins[recipient.originIndex]
		recipient.isUnreported, home.unreportedHandles = true, append(home.unreportedHandles, recipient.Handle)
	}
}

// HandleReport applies a DeliveryReport.
func (r *Ring) HandleReport(reportID uint32, origins, unconfirmedHandles []uint32) {
	if reportID == 0 {
		return
	}
	for _, handle := range unconfirmedHandles {
		if recipient := r.findByHandle(handle); recipient != nil {
			recipient.applyReport(reportID, false)
		}
	}
	for _, originHandle := range origins {
		index := r.originIndexes.findSlot(originHandle, nil)
		if index == noSlot {
			continue
		}
		reporter := &r.origins[index]
		if reporter.awaitedReportID == reportID {
			reporter.isReportAwaited = false
		}
		reporter.unreportedHandles = slices.DeleteFunc(reporter.unreportedHandles, func(handle uint32) bool {
			recipient := r.findByHandle(handle)
			if recipient == nil || recipient.originIndex != index {
				return true
			}
			recipient.applyReport(reportID, true)
			recipient.isUnreported = recipient.reportIDs != [generationSlotCount]uint32{}
			return !recipient.isUnreported
		})
	}
}

func (m *member) applyReport(reportID uint32, isConfirmed bool) {
	if m.enrolmentReportID == reportID {
		m.enrolmentReportID, m.isEnrolmentConfirmed = 0, isConfirmed
	}
	for generationSlot := range generationSlotCount {
		if m.reportIDs[generationSlot] == reportID {
			m.reportIDs[generationSlot], m.isConfirmed[generationSlot] = 0, isConfirmed
		}
	}
}

// FirstKeyTimeout bounds the wait for IsCurrentKeyReported.
const FirstKeyTimeout = deliveryTimeout

// IsCurrentKeyReported reports whether there is a current key, and no member's delivery report for it is outstanding.
func (r *Ring) IsCurrentKeyReported() bool {
	if r.current == nil {
		return false
	}
	for slot := range r.members {
		if holder := &r.members[slot]; holder.isPresent() && r.current.isHeldBy(holder) && holder.reportIDs[r.current.generationSlot] != 0 {
			return false
		}
	}
	return true
}

// isPendingDelivered reports whether switching to the pending generation would interrupt no receiver. A member
// without the current key loses nothing by the switch, so neither a joiner nor a long-unreachable member delays
// it.
func (r *Ring) isPendingDelivered() bool {
	for index := range r.origins {
		if r.origins[index].isReportAwaited && r.origins[index].holderCounts[r.current.generationSlot] > 0 {
			return false
		}
	}
	return true
}

// isPendingOwed reports whether the pending generation has yet to be sent to an origin with holders of current. A stale origin counts
// only if it is the own one, whose confirmation a restarted server may hold back.
func (r *roster) isPendingOwed(current *generation, now clock.Time) bool {
	for index := range r.origins {
		if target := &r.origins[index]; target.owed != owedNone && (target.isFresh(now) || target == r.getOwnOrigin()) && target.holderCounts[current.generationSlot] > 0 {
			return true
		}
	}
	return false
}
