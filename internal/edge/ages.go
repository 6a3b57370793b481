package edge

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Each write that can add a member states how old the evidence for each origin is. The device judges that, since only it
// knows which members of a snapshot it lacks, and how late the frame is (P3). See journal/decisions/failures/addition-age.md.

const (
	// maxUnstatedAge is what the SDKs assume of an origin without a RosterAge.
	maxUnstatedAge = time.Second
	// maxStatedAge keeps the age of an origin without evidence within its field.
	maxStatedAge = time.Minute
	// cutOffWait is how long after its Join a device waits for a new link before it gets the members of a server that is cut off.
	// P3: if the server is cut off only later, the next keep-alive brings them, and 5 s + limits.KeepAliveInterval < limits.ConvergenceTimeout.
	cutOffWait = 5 * time.Second
	// minCutOffWait remains for a repeated first Join, which may follow a heal. It is the API's wait.
	minCutOffWait = 2 * time.Second
)

// getRequestTime returns the start of cutOffWait for a join that was written at writtenAt. A move or a reconnection begins no allowance (P3),
// so it continues the wait. Only a device that has been away for a whole allowance begins another.
func getRequestTime(join *pb.Join, writtenAt clock.Time) clock.Time {
	switch unconfirmed := time.Duration(join.UnconfirmedMs) * time.Millisecond; {
	case unconfirmed >= limits.ConvergenceTimeout:
		return writtenAt
	case join.IsResume:
		return writtenAt.Add(-time.Duration(join.AgeMs) * time.Millisecond)
	default:
		return writtenAt.Add(-min(unconfirmed, cutOffWait-minCutOffWait))
	}
}

// scheduleWaitEnd follows each write. If the device may hold the members of a server that is cut off, it gets new ages at the end of cutOffWait.
func (o *outbox) scheduleWaitEnd(now clock.Time) {
	isCutOff := func(source *origin) bool { return source.memberCount > 0 && source.server.isCutOff.Load() }
	if endsAt := o.requestedAt.Add(cutOffWait); o.mayHoldMembers && now < endsAt && slices.ContainsFunc(o.room.origins, isCutOff) {
		o.needsAllConfirmations = true
		o.writeBy(endsAt, budget.Update, now)
	}
}

// getEvidenceTime returns the time up to which the room has every leave of source, as far as the device of o must know.
func (o *outbox) getEvidenceTime(source *origin, now clock.Time) clock.Time {
	r := o.room
	if source == r.origins[0] || source.server.isCutOff.Load() && now.Sub(o.requestedAt) >= cutOffWait {
		return max(r.getRosterTime(now), r.origins[0].getConfirmedAt())
	}
	return max(source.getConfirmedAt(), clock.Time(source.expiryDates.coveredAt))
}

// appendAges appends the RosterAges of a snapshot or a delta.
func (o *outbox) appendAges(body []byte, now clock.Time) []byte {
	var unconfirmedAge, unprovenAge time.Duration
	o.mayHoldMembers = false
	for _, source := range o.room.origins {
		if source.memberCount == 0 {
			continue
		}
		age := maxStatedAge
		if evidenceAt := o.getEvidenceTime(source, now); evidenceAt != 0 {
			age = min(now.Sub(evidenceAt), age)
		}
		if source.unconfirmedCount > 0 {
			unconfirmedAge, unprovenAge = max(unconfirmedAge, age), maxStatedAge
		}
		body, o.mayHoldMembers = appendAge(body, source.handle, age), o.mayHoldMembers || age > limits.SilentOriginAge
	}
	return appendAge(appendAge(body, unconfirmedOrigin, unconfirmedAge), unprovenOrigin, unprovenAge)
}

func appendAge(body []byte, originHandle uint32, age time.Duration) []byte {
	if age <= maxUnstatedAge {
		return body
	}
	fields := wire.AppendVarint(make([]byte, 0, 16), 1, uint64(originHandle))
	return wire.AppendBytes(body, agesField, wire.AppendVarint(fields, 2, uint64((age+time.Millisecond-1)/time.Millisecond)))
}
