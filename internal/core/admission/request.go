// Package admission decides whether a Join may create a membership. It is pure: it reads no clock and no store.
//
// Invariant: a delayed or automatic request never overrides a later decision of the user or of a moderator. A removal is
// an end of the call, a removal of the device or its user from the call, or that user's exit from the room.
//
//   - A first join is refused if a removal falls between its request and its admission (removals.go).
//   - An automatic rejoin is refused if a removal is outside the baseline of its series (series.go).
//   - Of two joins of one device, the later request wins (this file).
//
// All times are on the server's elapsed clock. See journal/decisions/roster/join-order.md.
package admission

import (
	"cmp"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Request is one Join of a device.
type Request struct {
	Message          *pb.Join
	UserID, DeviceID string
	// ID is the requested membership. PreviousID is the one that a rejoin continues, and otherwise zero.
	ID, PreviousID event.MembershipID
	Time           RequestTime
	// IsRestoration is set for a resume whose join is lost and whose lease cannot have fired. It is a rejoin whose PreviousID is ID.
	IsRestoration bool
}

// NewRequest returns a Request without its Time.
func NewRequest(message *pb.Join, userID, deviceID string) Request {
	request := Request{Message: message, UserID: userID, DeviceID: deviceID, ID: event.ComputeMembershipID(message.RoomId, userID, deviceID, message.PublicKey)}
	if len(message.PreviousPublicKey) > 0 {
		request.PreviousID = event.ComputeMembershipID(message.RoomId, userID, deviceID, message.PreviousPublicKey)
	}
	return request
}

// IsRejoin reports whether r continues an earlier membership, and so is no decision of the user.
func (r *Request) IsRejoin() bool { return r.PreviousID != event.MembershipID{} }

// IsFirstJoin reports whether r is neither a rejoin nor a resume.
func (r *Request) IsFirstJoin() bool { return !r.IsRejoin() && !r.Message.IsResume }

// GetContinuedID returns the membership that r resumes, or else PreviousID.
func (r *Request) GetContinuedID() event.MembershipID {
	if r.Message.IsResume {
		return r.ID
	}
	return r.PreviousID
}

// RequestTime is when a user asked to join. Its zero value is unknown, and precedes every other.
type RequestTime struct {
	// Earliest and Latest are bounds. They differ by a round trip, or by up to limits.MaxDatingError if the Join was delayed.
	Earliest, Latest elapsed.Time
	// DeviceTimeUs is pb.Join.DecidedAtUs.
	DeviceTimeUs int64
	// WallOffsetUs is the server's wall clock minus its elapsed clock. It grows by the time that a reboot has not counted.
	WallOffsetUs int64
	// GapEnd is elapsed.Clock.GetGapEnd in the run that dated the request. It is not stored.
	GapEnd elapsed.Time
}

// ComputeRequestTime dates a Join that was written between writtenAt and arrivedAt. The caller sets WallOffsetUs and GapEnd.
func ComputeRequestTime(join *pb.Join, writtenAt, arrivedAt elapsed.Time) RequestTime {
	if join.AgeMs == 0 && (join.IsResume || join.IsRejoin) {
		return RequestTime{}
	}
	maxAge := time.Duration(join.AgeMs) * time.Millisecond
	minAge := min(cmp.Or(time.Duration(join.MinAgeMs)*time.Millisecond, maxAge), maxAge)
	// The device rounds the age up to a millisecond.
	return RequestTime{Earliest: writtenAt.Add(-maxAge), Latest: boundWriteTime(writtenAt, arrivedAt).Add(time.Millisecond - minAge), DeviceTimeUs: join.DecidedAtUs}
}

// boundWriteTime returns an upper bound of when a message was written, from the lower bound writtenAt and its arrival. The
// message may have waited in a buffer, so the arrival alone can be far too late.
func boundWriteTime(writtenAt, arrivedAt elapsed.Time) elapsed.Time {
	return min(arrivedAt, writtenAt.Add(limits.MaxDatingError))
}

// DecodeRequestTime returns the time in record, which may be nil.
func DecodeRequestTime(record *pb.JoinRecord) RequestTime {
	times := record.GetTimes()
	if times == nil {
		return RequestTime{}
	}
	return RequestTime{
		Earliest: elapsed.Time(times.EarliestRequestElapsedUs), Latest: elapsed.Time(times.LatestRequestElapsedUs),
		DeviceTimeUs: record.DecidedAtUs, WallOffsetUs: times.AdmittedAtUnixUs - times.AdmissionElapsedUs,
	}
}

// NewJoinRecord returns the record of r, if it is admitted at now, without its series.
func (r *Request) NewJoinRecord(now elapsed.Time) *pb.JoinRecord {
	id := r.ID
	record := &pb.JoinRecord{MembershipId: id[:], DecidedAtUs: r.Time.DeviceTimeUs}
	if r.Time.Latest != 0 {
		record.Times = &pb.JoinTimes{
			EarliestRequestElapsedUs: int64(r.Time.Earliest), LatestRequestElapsedUs: int64(r.Time.Latest),
			AdmissionElapsedUs: int64(now), AdmittedAtUnixUs: int64(now) + r.Time.WallOffsetUs,
		}
	}
	return record
}

// IsBefore reports whether t precedes other, a request of the same device. No wall clock decides alone, since it can step. That
// of the device decides if the server's clocks confirm the difference that it states. Equal device times mean the same request,
// whose bounds can drift apart. isEstimate is set if the elapsed clock may lack a downtime, on which the wall clocks disagree.
func (t RequestTime) IsBefore(other RequestTime) (isBefore, isEstimate bool) {
	differenceUs := int64(t.Earliest - other.Earliest)
	if t.DeviceTimeUs == 0 || other.DeviceTimeUs == 0 {
		return differenceUs < 0, false
	}
	const roundingMarginUs = 50_000
	isConfirmed := func(candidateUs int64) bool {
		return int64(t.Earliest-other.Latest)-roundingMarginUs <= candidateUs && candidateUs <= int64(t.Latest-other.Earliest)+roundingMarginUs
	}
	statedUs, downtimeUs := t.DeviceTimeUs-other.DeviceTimeUs, max(t.WallOffsetUs-other.WallOffsetUs, 0)
	switch {
	case statedUs == 0 || isConfirmed(statedUs):
		return statedUs < 0, false
	case other.Latest > t.GapEnd:
		return differenceUs < 0, false
	case isConfirmed(statedUs - downtimeUs):
		return statedUs < 0, false
	case statedUs < differenceUs:
		// A downtime is not negative, so the device's clock has stepped, and the server's measures it.
		return differenceUs+downtimeUs < 0, true
	}
	return min(statedUs, differenceUs+downtimeUs) < 0, true // Either may have stepped.
}

// isBeforeOnBothClocks is IsBefore if the device's wall clock agrees, so that no error of one clock makes it true.
func (t RequestTime) isBeforeOnBothClocks(other RequestTime) bool {
	isBefore, _ := t.IsBefore(other)
	return isBefore && t.DeviceTimeUs != 0 && t.DeviceTimeUs < other.DeviceTimeUs
}
