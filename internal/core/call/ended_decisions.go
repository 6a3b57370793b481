package call

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A generation of endedDecisions ends at either limit.
const (
	maxEndedDecisionCount = 16384
	endedDecisionPeriod   = 10 * time.Minute
)

// endedDecisions has the decision time of each device's last ended membership, by the prefix of the device key. Unlike
// pb.Expiry.LastJoin, it has bounds on this run's monotonic clock, so it orders a delayed join after a step of a wall clock.
type endedDecisions struct {
	current, previous map[uint64]decisionTime
	rotatesAt         clock.Time
}

// recordDecision ignores a time that no Join of this run has stated.
func (d *endedDecisions) recordDecision(ended *membership) {
	if ended.decidedAt.earliest == unknownDecisionTime.earliest || ended.decidedAt.wallTimeUs == 0 {
		return
	}
	if d.current == nil {
		d.current = make(map[uint64]decisionTime)
	}
	d.current[ComputeDeviceKey(ended.room.ID, ended.entry.UserID, ended.entry.Content.DeviceId).GetPrefix()] = ended.decidedAt
}

// hasDecisionAfter reports whether the device of j has an ended membership whose decision followed that of j.
func (d *endedDecisions) hasDecisionAfter(j *Join) bool {
	key := ComputeDeviceKey(j.message.RoomId, j.session.userID, j.session.deviceID).GetPrefix()
	last, isKnown := d.current[key]
	if !isKnown {
		last, isKnown = d.previous[key]
	}
	// Equal wall times mean the same decision, whose bounds can drift apart.
	return isKnown && j.decidedAt.wallTimeUs != last.wallTimeUs && (j.decidedBy < last.earliest || j.decidedAt.isBeforeOnBothClocks(last))
}

func (d *endedDecisions) expireDecisions(now clock.Time) {
	if now >= d.rotatesAt || len(d.current) >= maxEndedDecisionCount {
		*d = endedDecisions{previous: d.current, rotatesAt: now.Add(endedDecisionPeriod)}
	}
}
