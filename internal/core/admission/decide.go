package admission

import (
	"bytes"
	"cmp"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Outcome is what happens to a request.
type Outcome uint8

// The outcomes. After Wait, the request is decided again when the facts have changed.
const (
	Admit Outcome = iota
	Wait
	Refuse
)

// Reason names the rule that did not admit a request.
type Reason string

// The reasons to wait.
const (
	AwaitsLostMembership Reason = "a mirror or a peer may return the membership"
	AwaitsBacklog        Reason = "the rest of a backlog may reverse the removal"
	AwaitsBaseline       Reason = "lost events may show that the removal is earlier"
)

// The reasons to refuse.
const (
	HasEnded            Reason = "the membership has ended"
	MustRejoin          Reason = "the membership has ended, and a rejoin may continue it"
	RemovedWhilePending Reason = "a removal followed the request"
	RemovedSinceSeries  Reason = "a removal is outside the baseline of the series"
	HasLaterJoin        Reason = "the device has asked to join since"
	OutlivedRetention   Reason = "retention may have deleted the record of a removal"
	LacksBacklog        Reason = "the rest of a backlog, which may reverse the removal, is overdue"
	LacksBaseline       Reason = "the events that order the series against a removal are lost"
	IsNotRoomMember     Reason = "the user is banned, or has left the room since the first join"
	AccessDenied        Reason = "the user is suspended or the device revoked"
	DeviceIsSilent      Reason = "the device's keep-alives are old"
	UserIsAtLimit       Reason = "max_devices_per_user"
	CallIsFull          Reason = "max_call_size"
	ServerIsFull        Reason = "max_device_count"
	SponsorIsAtLimit    Reason = "the share of max_device_count for the guests of one account"
)

// Decision is the result of DecideJoin. Its zero value admits.
type Decision struct {
	Outcome Outcome
	Reason  Reason
	// A refusal has either LeaveReason, which ends the membership for good, or Err, which answers only this request.
	LeaveReason pb.LeaveReason
	Err         error
}

// DecideJoin decides a request whose membership is not live.
func DecideJoin(request *Request, facts *Facts) Decision {
	if request.Message.IsResume && facts.Sync.MayRecoverLostEvents && facts.Stored.Own.Leave == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		return Decision{Outcome: Wait, Reason: AwaitsLostMembership}
	}
	c := check{request, facts}
	if ended := c.decideEnd(); ended.Outcome != Admit {
		if facts.Room != nil && event.IsByModerator(ended.LeaveReason) && ended.LeaveReason != pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED {
			return cmp.Or(c.deferRefusal(ended.LeaveReason), c.refuseBannedUser(ended), ended)
		}
		return cmp.Or(c.refuseBannedUser(ended), ended)
	}
	switch {
	case facts.AccessError != nil:
		return refuseRequest(AccessDenied, facts.AccessError)
	case facts.Usage == nil:
		return Decision{}
	}
	return cmp.Or(c.decideUsage(), c.decideRoomRejoin())
}

type check struct {
	*Request
	*Facts
}

// endMembership admits for UNSPECIFIED.
func endMembership(reason Reason, leaveReason pb.LeaveReason) Decision {
	if leaveReason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		return Decision{}
	}
	return Decision{Outcome: Refuse, Reason: reason, LeaveReason: leaveReason}
}

func refuseRequest(reason Reason, err error) Decision {
	return Decision{Outcome: Refuse, Reason: reason, Err: err}
}

// decideEnd refuses a membership that is over or must not start.
func (c check) decideEnd() Decision {
	mustRejoin := endMembership(MustRejoin, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
	switch leave := c.Stored.Own.Leave; {
	case leave == pb.LeaveReason_LEAVE_REASON_REPLACED && c.Live.Time.isBeforeOnBothClocks(c.Time):
		// An earlier request replaced this one, whose record was lost. The rejoin reverses that.
		return mustRejoin
	case leave == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED, leave == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM && c.hasOwnExpiry() && c.Room.Members.MayJoin(c.UserID),
		// The join of this resume was lost with a disk.
		leave == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && c.Message.IsResume && !c.IsRestoration:
		return cmp.Or(c.decideSeries(c.ID, c.Stored.Own), mustRejoin)
	case leave != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || c.Stored.Own.Local != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED:
		return endMembership(HasEnded, cmp.Or(leave, c.Stored.Own.Local))
	case c.IsRejoin():
		return cmp.Or(c.decideSeries(c.PreviousID, c.Stored.Previous), c.decideDeviceOrder())
	}
	return cmp.Or(endMembership(RemovedWhilePending, c.GetDelay(c.Now).FindRemoval(c.Stored.Removals[:]...)), c.decideDeviceOrder())
}

// refuseBannedUser gives a banned user's first join one answer, whether it is dated before the ban or after it. A ban's receipt
// does not wait for limits.MaxDatingError, so a join that follows the receipt can have either date. The rest of a backlog may lift the ban.
func (c check) refuseBannedUser(ended Decision) Decision {
	switch {
	case ended.Reason != RemovedWhilePending || c.Room == nil || c.Sync.Refusal != roomsync.Proceed || !c.Room.Members.IsBanned(c.UserID):
		return Decision{}
	case c.AccessError != nil:
		return refuseRequest(AccessDenied, c.AccessError)
	}
	return refuseRequest(IsNotRoomMember, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "%s is banned from the room", c.UserID))
}

// hasOwnExpiry reports whether the membership has left an Expiry. A removal from the room does that only if it is provisional.
func (c check) hasOwnExpiry() bool {
	isOwn := func(expiry *pb.Expiry) bool { return bytes.Equal(expiry.GetMembershipId(), c.ID[:]) }
	return isOwn(c.Stored.DeviceExpiry) || isOwn(c.Stored.RestoredExpiry) && !IsInSeries(c.Stored.DeviceExpiry, c.ID)
}

// decideDeviceOrder refuses a request that precedes the device's last admitted one, even if that membership has ended.
func (c check) decideDeviceOrder() Decision {
	last, lastID := c.Live.Time, event.MembershipID{}
	// A rejoin follows the membership that it continues, whatever the clocks say. One without a device time may be the same request.
	if lastJoin := c.Stored.LastJoin; !c.Live.IsLive && !bytes.Equal(lastJoin.GetMembershipId(), c.PreviousID[:]) && (!c.IsRejoin() || c.Time.DeviceTimeUs != 0) {
		last = DecodeRequestTime(lastJoin)
		copy(lastID[:], lastJoin.GetMembershipId())
	}
	// An estimate protects only a hang-up or a connected member. Otherwise both requests ask for the device to be in the call, and
	// the refusal of a restarted application would keep it out.
	if isBefore, isEstimate := c.Time.IsBefore(last); isBefore && (!isEstimate || c.Live.IsConnected || c.FindLeave(lastID) == pb.LeaveReason_LEAVE_REASON_HANG_UP) {
		return endMembership(HasLaterJoin, pb.LeaveReason_LEAVE_REASON_REPLACED)
	}
	return Decision{}
}

// decideSeries refuses to continue the membership id, if a decision would have ended it had it stayed live.
func (c check) decideSeries(id event.MembershipID, tombstones Tombstones) Decision {
	r := c.Room
	if tombstones.Local != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || r == nil {
		return endMembership(HasEnded, tombstones.Local)
	}
	if expiry := c.Stored.DeviceExpiry; expiry.GetIsHungUp() && IsInSeries(expiry, id) {
		return endMembership(HasEnded, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL)
	}
	series := c.FindSeries(c.Facts, id)
	if HasOperatorRemoval(c.Stored.OperatorRow, series.FirstJoin, r.ID, c.UserID, c.DeviceID) {
		return endMembership(HasEnded, pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED)
	}
	reason := r.FindNamedRemoval(c.UserID, series)
	// While the state is incomplete, a rejoin waits for it, and is decided again.
	if !c.Sync.IsIncomplete && !r.lacksOldestRemoval(series) {
		if r.hasRoomExitSince(c.UserID, series) {
			return endMembership(RemovedSinceSeries, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM)
		}
		reason = cmp.Or(r.FindRemovalSince(c.UserID, c.DeviceID, series), reason)
	}
	if c.Sync.MayLackRoomJoin {
		reason = OmitRoomRemoval(reason)
	}
	decision := endMembership(RemovedSinceSeries, cmp.Or(reason, c.FindReportedRemoval(series)))
	if time.Duration(c.Message.UnconfirmedMs)*time.Millisecond >= limits.MinRetentionPeriod && tombstones.Leave == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		return cmp.Or(decision, endMembership(OutlivedRetention, pb.LeaveReason_LEAVE_REASON_CALL_ENDED))
	}
	return decision
}

// deferRefusal replaces the final refusal for a removal, while events that the server lacks can change it.
func (c check) deferRefusal(reason pb.LeaveReason) Decision {
	switch {
	case c.Sync.Refusal == roomsync.Wait:
		return Decision{Outcome: Wait, Reason: AwaitsBacklog}
	case c.Sync.Refusal != roomsync.Retry || reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM:
	case c.Stored.Own.Leave == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && !c.Message.IsResume:
		return refuseRequest(LacksBacklog, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
			"the server has only a part of the events of room %s, and that part excludes user %s", c.Room.ID, c.UserID))
	case c.Message.IsResume && c.Stored.Own.Leave == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || c.hasOwnExpiry():
		return endMembership(MustRejoin, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
	}
	baselineIDs := ListBaselineIDs(c.FindSeries(c.Facts, cmp.Or(c.GetContinuedID(), c.ID)))
	lacksBaseline := len(baselineIDs) == 0 && c.IsRejoin() || !c.Room.Graph.HasAllEvents(baselineIDs)
	if lacksBaseline && (c.Sync.IsResolving || c.Sync.MayRecoverLostEvents) {
		return Decision{Outcome: Wait, Reason: AwaitsBaseline}
	}
	return Decision{}
}

// maxDecisionSilence is the longest gap between keep-alives that P6 covers. A device's silence is otherwise judged as of its
// request's arrival, so that the server's own delay fails no request.
const maxDecisionSilence = 15 * time.Second

// decideUsage applies the limits. A request that replaces the device's live membership adds to none of them.
func (c check) decideUsage() Decision {
	switch usage, bounds := c.Usage, c.Usage.Limits; {
	case usage.ArrivedAt.Sub(usage.KeepAliveAt) > limits.RosterFreshness, c.Now.Sub(usage.KeepAliveAt) > maxDecisionSilence:
		return refuseRequest(DeviceIsSilent, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the join and the device's keep-alives are more than %v old", limits.RosterFreshness))
	case c.Live.IsLive:
	case usage.UserDeviceCount >= bounds.MaxDevicesPerUser:
		return refuseRequest(UserIsAtLimit, apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "user %s has %d devices in calls, which is max_devices_per_user", c.UserID, bounds.MaxDevicesPerUser))
	case usage.CallSize >= bounds.MaxCallSize:
		return refuseRequest(CallIsFull, apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "the call has %d members, which is max_call_size", bounds.MaxCallSize))
	case usage.DeviceCount >= bounds.MaxDeviceCount:
		return refuseRequest(ServerIsFull, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 5*time.Second,
			"server %s has %d devices in calls, which is max_device_count", event.GetServerName(c.UserID), bounds.MaxDeviceCount))
	case usage.SponsorID != "" && !limits.HasGuestDeviceShare(usage.SponsoredCount, usage.DeviceCount, bounds.MaxDeviceCount, c.continuesMembership()):
		return refuseRequest(SponsorIsAtLimit, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 5*time.Second,
			"the guests of this link's creator have %d of the %d devices in calls on server %s, which is their share of a max_device_count of %d",
			usage.SponsoredCount, usage.DeviceCount, event.GetServerName(c.UserID), bounds.MaxDeviceCount))
	}
	return Decision{}
}

// continuesMembership reports whether the request follows a fired lease or a lost disk. A device could name any previous membership.
func (c check) continuesMembership() bool {
	return c.IsRestoration || c.IsRejoin() && c.Stored.Previous.Leave == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED
}

// decideRoomRejoin has the refusals of a rejoin that are not final, because the server lacks events. It keeps the rejoin from
// undoing a kick, also by accepting a later invite. A rejoin may join the room again if the user's join was lost with a disk.
func (c check) decideRoomRejoin() Decision {
	if !c.IsRejoin() {
		return Decision{}
	}
	switch r, series := c.Room, c.FindSeries(c.Facts, c.PreviousID); {
	case r.lacksOldestRemoval(series) && r.FindRemovalSince(c.UserID, c.DeviceID, series) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED:
		return refuseRequest(LacksBaseline, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
			"the server has lost the events of room %s that order this rejoin against a removal, and waits for a peer to return them", r.ID))
	case r.IsOutside(c.UserID) && r.Graph.HasRoomExitAfter(c.UserID, ListPrecedingIDs(series)):
		return cmp.Or(c.deferRefusal(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM), refuseRequest(IsNotRoomMember, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s is no longer in room %s", c.UserID, r.ID)))
	}
	return Decision{}
}
