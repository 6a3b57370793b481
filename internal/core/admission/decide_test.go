package admission

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	now = elapsed.Epoch

	hangUp          = pb.LeaveReason_LEAVE_REASON_HANG_UP
	leaseExpired    = pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED
	replaced        = pb.LeaveReason_LEAVE_REASON_REPLACED
	callEnded       = pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	removedFromCall = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	removedFromRoom = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
)

// chain is a control graph without forks. An event's ID is its index, from 1 on.
type chain struct {
	length byte
	// callEnd, userRemoval and roomExit are event IDs, or zero.
	callEnd, userRemoval, roomExit byte
	isOutside, isBanned            bool
	// removedID is a membership that a removal names.
	removedID event.MembershipID
}

func follows(id byte, parentIDs [][]byte) bool {
	return id != 0 && !slices.ContainsFunc(parentIDs, func(parentID []byte) bool { return parentID[0] >= id })
}

func (c *chain) HasAllEvents(eventIDs [][]byte) bool {
	return !slices.ContainsFunc(eventIDs, func(id []byte) bool { return id[0] > c.length })
}

// listKnown omits the IDs that the graph lacks, which prove nothing.
func (c *chain) listKnown(eventIDs [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(eventIDs), func(id []byte) bool { return id[0] > c.length })
}

func (*chain) HasCallRemoval() bool { return true }

func (c *chain) HasCallEndAfter(parentIDs [][]byte) bool {
	return follows(c.callEnd, c.listKnown(parentIDs))
}
func (c *chain) HasUserRemovalAfter(_ string, _, _ []uint64, parentIDs [][]byte) bool {
	return follows(c.userRemoval, c.listKnown(parentIDs))
}
func (c *chain) HasRoomExitAfter(_ string, parentIDs [][]byte) bool {
	return follows(c.roomExit, c.listKnown(parentIDs))
}
func (c *chain) HasReplacedExitAfter(userID string, parentIDs [][]byte) bool {
	return c.HasRoomExitAfter(userID, parentIDs)
}
func (c *chain) GetRemovalReason(userID string, id event.MembershipID) pb.LeaveReason {
	return c.GetModeration(userID, id)
}
func (c *chain) GetModeration(_ string, id event.MembershipID) (reason pb.LeaveReason) {
	if id.GetPrefix() == c.removedID.GetPrefix() {
		reason = removedFromCall
	}
	return reason
}
func (c *chain) GetMember(string) (pb.RoomMembership, event.ID) {
	if c.isBanned {
		return pb.RoomMembership_ROOM_MEMBERSHIP_BAN, event.ID{c.roomExit}
	}
	if c.isOutside {
		return pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, event.ID{c.roomExit}
	}
	return pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, event.ID{1}
}
func (c *chain) IsBanned(string) bool { return c.isBanned }
func (*chain) MayJoin(string) bool    { return true }

// scene is a request that was made 10 s ago, in a room with 9 events.
type scene struct {
	Request
	Facts
	*chain
}

// newRequestTime returns a time that is known to within 10 ms. The device's clock has the error deviceError.
func newRequestTime(age, deviceError time.Duration) RequestTime {
	at := now.Add(-age)
	return RequestTime{Earliest: at.Add(-10 * time.Millisecond), Latest: at, DeviceTimeUs: int64(at.Add(deviceError))}
}

// newScene takes "first", "rejoin" or "resume". The last two have an Expiry whose baseline is event 5.
func newScene(kind string) *scene {
	message := &pb.Join{RoomId: "!room:a", PublicKey: bytes.Repeat([]byte{1}, 32), IsResume: kind == "resume", IsRejoin: kind == "rejoin"}
	if message.IsRejoin {
		message.PreviousPublicKey = bytes.Repeat([]byte{2}, 32)
	}
	s := &scene{Request: NewRequest(message, "@u:a", "phone"), chain: &chain{length: 9}}
	s.Time, s.Now, s.Room = newRequestTime(10*time.Second, 0), now, &Room{ID: message.RoomId, Graph: s.chain, Members: s.chain}
	s.Usage = &Usage{Limits: Limits{MaxCallSize: 3, MaxDeviceCount: 3, MaxDevicesPerUser: 3}, KeepAliveAt: now, ArrivedAt: now}
	s.FindReportedRemoval = func(*pb.Expiry) pb.LeaveReason { return 0 }
	if id := s.GetContinuedID(); kind != "first" {
		s.Stored.DeviceExpiry = &pb.Expiry{MembershipId: id[:], FirstJoin: &pb.FirstJoin{PrecedingEventIds: [][]byte{{5}}}}
	}
	if message.IsResume {
		s.Stored.Own.Leave = leaseExpired
	}
	return s
}

func (s *scene) endCallAgo(age time.Duration) {
	s.Stored.Removals[1] = &pb.LastRemoval{Reason: callEnded, RemovalElapsedUs: int64(now.Add(-age))}
}

func (s *scene) removeUserAgo(age time.Duration) {
	s.Stored.Removals[0] = &pb.LastRemoval{Reason: removedFromRoom, RemovalElapsedUs: int64(now.Add(-age))}
}

func (s *scene) setLastJoin(last RequestTime) {
	s.Stored.LastJoin = (&Request{ID: event.MembershipID{9}, Time: last}).NewJoinRecord(now)
}

// setEstimatedLastJoin sets a join from before a reboot, whose device clock disagrees with the server's, and its leave.
func (s *scene) setEstimatedLastJoin(leave pb.LeaveReason) RequestTime {
	last := newRequestTime(time.Second, time.Hour)
	s.Time.GapEnd, s.FindLeave = now, func(event.MembershipID) pb.LeaveReason { return leave }
	s.setLastJoin(last)
	return last
}

// loseExpiry leaves only the device's context.
func (s *scene) loseExpiry() {
	s.Message.RejoinContext, s.Stored.DeviceExpiry = wire.Encode(s.Stored.DeviceExpiry), nil
}

func TestDecideJoin(t *testing.T) {
	admit := Decision{}
	wait := func(reason Reason) Decision { return Decision{Outcome: Wait, Reason: reason} }
	refuse := func(reason Reason) Decision { return Decision{Outcome: Refuse, Reason: reason} }
	for _, test := range []struct {
		kind, name string
		change     func(*scene)
		expected   Decision
	}{
		{"first", "no other decision", func(*scene) {}, admit},
		{"first", "unknown room", func(s *scene) { s.Room, s.Usage = nil, nil }, admit},
		{"first", "leave overtook it", func(s *scene) { s.Stored.Own.Leave = hangUp }, endMembership(HasEnded, hangUp)},
		{"first", "leave without an event", func(s *scene) { s.Stored.Own.Local = hangUp }, endMembership(HasEnded, hangUp)},
		{"first", "end before the request", func(s *scene) { s.endCallAgo(11 * time.Second) }, admit},
		{"first", "end after the request", func(s *scene) { s.endCallAgo(9 * time.Second) }, endMembership(RemovedWhilePending, callEnded)},
		{"first", "end during a backlog", func(s *scene) { s.endCallAgo(time.Second); s.Sync.Refusal = roomsync.Wait }, wait(AwaitsBacklog)},
		{"first", "end in an overdue backlog", func(s *scene) { s.endCallAgo(time.Second); s.Sync.Refusal = roomsync.Retry }, endMembership(RemovedWhilePending, callEnded)},
		{"first", "kick or lifted ban after the request", func(s *scene) { s.removeUserAgo(time.Second); s.isOutside = true }, endMembership(RemovedWhilePending, removedFromRoom)},
		{"first", "ban after the request", func(s *scene) { s.removeUserAgo(time.Second); s.isBanned = true }, refuse(IsNotRoomMember)},
		{"first", "end and ban in an overdue backlog", func(s *scene) {
			s.endCallAgo(time.Second)
			s.isBanned, s.Sync.Refusal = true, roomsync.Retry
		}, endMembership(RemovedWhilePending, callEnded)},
		{"first", "ban after the request of a suspended user", func(s *scene) {
			s.removeUserAgo(time.Second)
			s.isBanned, s.AccessError = true, errors.New("suspended")
		}, refuse(AccessDenied)},
		{"first", "suspension after the request of a banned user", func(s *scene) {
			s.Stored.Removals[0] = &pb.LastRemoval{Reason: pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED, RemovalElapsedUs: int64(now.Add(-time.Second))}
			s.isBanned, s.AccessError = true, errors.New("suspended")
		}, refuse(AccessDenied)},
		{"first", "ban during a backlog", func(s *scene) { s.removeUserAgo(time.Second); s.isBanned, s.Sync.Refusal = true, roomsync.Wait }, wait(AwaitsBacklog)},
		{"first", "earlier live join", func(s *scene) { s.Live = Membership{IsLive: true, Time: newRequestTime(time.Minute, 0)} }, admit},
		{"first", "later live join", func(s *scene) { s.Live = Membership{IsLive: true, Time: newRequestTime(time.Second, 0)} }, endMembership(HasLaterJoin, replaced)},
		{"first", "later ended join", func(s *scene) { s.setLastJoin(newRequestTime(time.Second, -time.Hour)) }, endMembership(HasLaterJoin, replaced)},
		{"first", "earlier ended join", func(s *scene) { s.setLastJoin(newRequestTime(time.Minute, time.Hour)) }, admit},
		{"first", "estimate against a hang-up", func(s *scene) { s.setEstimatedLastJoin(hangUp) }, endMembership(HasLaterJoin, replaced)},
		{"first", "estimate against an expiry", func(s *scene) { s.setEstimatedLastJoin(leaseExpired) }, admit},
		{"first", "estimate against a connected member", func(s *scene) {
			s.Live = Membership{IsLive: true, IsConnected: true, Time: s.setEstimatedLastJoin(0)}
		}, endMembership(HasLaterJoin, replaced)},
		{"first", "estimate against a disconnected member", func(s *scene) { s.Live = Membership{IsLive: true, Time: s.setEstimatedLastJoin(0)} }, admit},
		{"first", "suspension", func(s *scene) { s.AccessError = errors.New("suspended") }, refuse(AccessDenied)},
		{"first", "silent device", func(s *scene) { s.Usage.KeepAliveAt = now.Add(-limits.RosterFreshness - time.Millisecond) }, refuse(DeviceIsSilent)},
		{"first", "delayed in the server", func(s *scene) {
			s.Usage.KeepAliveAt, s.Usage.ArrivedAt = now.Add(-maxDecisionSilence), now.Add(-maxDecisionSilence)
		}, admit},
		{"first", "silent since its arrival", func(s *scene) {
			s.Usage.KeepAliveAt = now.Add(-maxDecisionSilence - time.Millisecond)
			s.Usage.ArrivedAt = s.Usage.KeepAliveAt
		}, refuse(DeviceIsSilent)},
		{"first", "user's limit", func(s *scene) { s.Usage.UserDeviceCount = 3 }, refuse(UserIsAtLimit)},
		{"first", "full call", func(s *scene) { s.Usage.CallSize = 3 }, refuse(CallIsFull)},
		{"first", "full server", func(s *scene) { s.Usage.DeviceCount = 3 }, refuse(ServerIsFull)},
		{"first", "replacement in a full call", func(s *scene) { s.Usage.CallSize, s.Live.IsLive = 3, true }, admit},

		{"rejoin", "no removal", func(*scene) {}, admit},
		{"rejoin", "removals in the baseline", func(s *scene) { s.callEnd, s.userRemoval, s.roomExit = 3, 4, 5 }, admit},
		{"rejoin", "end that the first membership outlasted", func(s *scene) { s.callEnd, s.Stored.DeviceExpiry.ObservedHeads = 6, [][]byte{{7}} }, admit},
		{"rejoin", "time of an end in the baseline", func(s *scene) { s.callEnd = 5; s.endCallAgo(time.Second) }, admit},
		{"rejoin", "later end", func(s *scene) { s.callEnd = 6 }, endMembership(RemovedSinceSeries, callEnded)},
		{"rejoin", "later removal", func(s *scene) { s.userRemoval = 6 }, endMembership(RemovedSinceSeries, removedFromCall)},
		{"rejoin", "later exit", func(s *scene) { s.roomExit = 6 }, endMembership(RemovedSinceSeries, removedFromRoom)},
		{"rejoin", "named removal", func(s *scene) { s.removedID = s.PreviousID }, endMembership(RemovedSinceSeries, removedFromCall)},
		{"rejoin", "reported removal", func(s *scene) {
			s.FindReportedRemoval = func(*pb.Expiry) pb.LeaveReason { return removedFromCall }
		}, endMembership(RemovedSinceSeries, removedFromCall)},
		{"rejoin", "hang-up by another device", func(s *scene) { s.Stored.DeviceExpiry.IsHungUp = true }, endMembership(HasEnded, removedFromCall)},
		{"rejoin", "later join by hand", func(s *scene) { s.Stored.Previous.Local = replaced }, endMembership(HasEnded, replaced)},
		{"rejoin", "earlier end with only a context", func(s *scene) { s.loseExpiry(); s.callEnd = 5 }, admit},
		{"rejoin", "later end with only a context", func(s *scene) { s.loseExpiry(); s.callEnd = 6 }, endMembership(RemovedSinceSeries, callEnded)},
		{"rejoin", "any end without a baseline", func(s *scene) { s.Stored.DeviceExpiry, s.callEnd = nil, 1 }, endMembership(RemovedSinceSeries, callEnded)},
		{"rejoin", "baseline may return", func(s *scene) { s.length, s.callEnd, s.Sync.MayRecoverLostEvents = 4, 3, true }, wait(AwaitsBaseline)},
		{"rejoin", "truncated baseline is lost", func(s *scene) {
			s.length, s.callEnd, s.Stored.DeviceExpiry.FirstJoin.PrecedingEventIds = 4, 3, slices.Repeat([][]byte{{5}}, limits.MaxPrecedingDecisionCount+1)
		}, refuse(LacksBaseline)},
		{"rejoin", "exit in an overdue backlog", func(s *scene) { s.roomExit, s.Sync.Refusal = 6, roomsync.Retry }, refuse(LacksBacklog)},
		{"rejoin", "exit in an incomplete state", func(s *scene) { s.roomExit, s.isOutside, s.Sync.IsIncomplete = 6, true, true }, refuse(IsNotRoomMember)},
		{"rejoin", "lost join of the room", func(s *scene) { s.roomExit, s.isOutside = 4, true }, admit},
		{"rejoin", "record beyond retention", func(s *scene) {
			s.Message.UnconfirmedMs = uint32(limits.MinRetentionPeriod.Milliseconds())
		}, endMembership(OutlivedRetention, callEnded)},

		{"resume", "expired lease", func(*scene) {}, endMembership(MustRejoin, leaseExpired)},
		{"resume", "end after the expiry", func(s *scene) { s.callEnd = 6 }, endMembership(RemovedSinceSeries, callEnded)},
		{"resume", "lost join", func(s *scene) { s.Stored = Stored{} }, endMembership(MustRejoin, leaseExpired)},
		{"resume", "lost join may return", func(s *scene) { s.Stored, s.Sync.MayRecoverLostEvents = Stored{}, true }, wait(AwaitsLostMembership)},
		{"resume", "final kick", func(s *scene) { s.Stored = Stored{Own: Tombstones{Leave: removedFromRoom}} }, endMembership(HasEnded, removedFromRoom)},
		{"resume", "reversed provisional kick", func(s *scene) { s.Stored.Own.Leave = removedFromRoom }, endMembership(MustRejoin, leaseExpired)},
		{"resume", "provisional kick in an overdue backlog", func(s *scene) {
			s.Stored.Own.Leave, s.roomExit, s.Sync.Refusal = removedFromRoom, 6, roomsync.Retry
		}, endMembership(MustRejoin, leaseExpired)},
		{"resume", "replaced by an earlier request", func(s *scene) {
			s.Stored.Own.Leave, s.Live = replaced, Membership{IsLive: true, Time: newRequestTime(time.Minute, 0)}
		}, endMembership(MustRejoin, leaseExpired)},
	} {
		t.Run(test.kind+"/"+test.name, func(t *testing.T) {
			s := newScene(test.kind)
			test.change(s)
			actual := DecideJoin(&s.Request, &s.Facts)
			expectsError := test.expected.Outcome == Refuse && test.expected.LeaveReason == 0
			if actual.Outcome != test.expected.Outcome || actual.Reason != test.expected.Reason || actual.LeaveReason != test.expected.LeaveReason || (actual.Err != nil) != expectsError {
				t.Errorf("the decision is %+v, expected %+v", actual, test.expected)
			}
		})
	}
}

// In each case the first request precedes the second by 5 s, and the server has stored one of them before it dates the other.
func TestRequestsOfOneDeviceAreOrdered(t *testing.T) {
	const minute = time.Minute
	for name, test := range map[string]struct {
		isFirstStored                    bool
		deviceStep, serverStep, downtime time.Duration
		delay                            time.Duration
	}{
		"right clocks":                             {isFirstStored: true},
		"device steps back":                        {isFirstStored: true, deviceStep: -minute},
		"shared clock steps back":                  {isFirstStored: true, deviceStep: -minute, serverStep: -minute},
		"reboot":                                   {isFirstStored: true, downtime: minute},
		"reboot and device steps back":             {isFirstStored: true, downtime: minute, deviceStep: -5 * minute},
		"reboot and device steps forward":          {isFirstStored: true, downtime: minute, deviceStep: 5 * minute},
		"reboot and server steps forward":          {isFirstStored: true, downtime: minute, serverStep: 5 * minute},
		"delayed, reboot and server steps forward": {downtime: minute, serverStep: 5 * minute},
		"delayed, reboot and device steps forward": {downtime: minute, deviceStep: 5 * minute},
		"delayed, clocks step apart":               {deviceStep: -minute, serverStep: 5 * minute},
		"overlapping bounds":                       {isFirstStored: true, delay: 6 * time.Second},
		"delayed":                                  {},
		"delayed, device steps back":               {deviceStep: -minute},
		"delayed, reboot and device steps back":    {deviceStep: -minute, downtime: minute},
		"delayed, reboot and both step back":       {deviceStep: -minute, serverStep: -minute, downtime: minute},
	} {
		first, second := newRequestTime(5*time.Second, 0), newRequestTime(0, test.deviceStep)
		dated := &first
		if test.isFirstStored {
			dated = &second
		}
		dated.Earliest, dated.Latest = dated.Earliest.Add(-test.downtime-test.delay), dated.Latest.Add(-test.downtime)
		dated.WallOffsetUs = (test.downtime + test.serverStep).Microseconds()
		if test.downtime > 0 {
			dated.GapEnd = now
		}
		if isRefused, _ := dated.IsBefore(map[bool]RequestTime{true: first, false: second}[test.isFirstStored]); isRefused == test.isFirstStored {
			t.Errorf("%s: IsBefore is %t for the request that arrives last", name, isRefused)
		}
	}
}
