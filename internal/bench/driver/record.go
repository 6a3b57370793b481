package driver

import (
	"fmt"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/plan"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// recorder takes everything that a call's devices and watchers observe. A callChecker applies each
// record at once, and a recordWriter queues it for the merger of a split call. Both are safe for
// concurrent use, and keep the order of the records.
type recorder interface {
	addRecord(record)
}

type recordKind uint8

// Most kinds stand for the method of package check that has the same name.
const (
	// recordWatermark only advances its stream's time.
	recordWatermark recordKind = iota
	recordServerChange
	recordServerSnapshot
	recordServerStreamBreak
	recordLockoutAttempt

	// The subject of these is a ban step.
	recordBanScheduled
	recordBanRequest
	recordBanReceipt
	recordUnsavedBan

	// The subject of the rest is the join step that started the device.
	recordJoinScheduled
	recordStart
	// recordLobby has a number of key records as its keyIndex.
	recordLobby
	recordConnect
	recordDisconnect
	recordNodeLoss
	recordInterruption
	recordResumption
	recordVanish
	recordStop
	recordKeepAlive
	recordJoinRequest
	recordJoinReceipt
	recordJoinDeferral
	recordJoinRefusal
	recordSnapshot
	recordLeaveRequest
	recordLeaveReceipt
	recordMembershipEnd
	recordRosterAddition
	recordRosterRemoval
	recordKeysEncrypted
	recordBucketKey
	recordKeyReceived
	recordKeySwitch
	recordFrameSent
	recordFrameWithheld
	recordDecryption
	recordHeldDecryption
	recordSenderEntry
	recordListenerEntry
	recordPrepared
	recordSpeechRequest
	recordSpeechStart
	recordSpeechEnd
	recordSummaryCount
	recordPage
	recordLastPage

	recordKindCount
)

// record is one observation. fieldsByKind says which fields after at each kind uses.
type record struct {
	kind   recordKind
	reason pb.LeaveReason
	// subject is an index into the script's steps, or a server for the records of a watcher.
	subject int
	at      time.Duration

	membership  check.MembershipID
	memberships []check.MembershipID
	keyIndex    uint64
	fingerprint uint64
	delay       time.Duration
	frame       check.Frame
	outcome     check.Outcome
	receipt     *pb.Receipt
	cause       string
}

// callChecker applies the records of one call to its check.Call.
type callChecker struct {
	*check.Call
	call *call
	// devices is indexed by join step. An element is set before its device's other records exist.
	devices []*check.Device

	mutex sync.Mutex // guards users
	users map[int]userState
}

// userState says whether a user can read the room.
type userState struct {
	hasJoined, isBanned bool
	// isJoinMirrored is false if the join of the room may have had only one copy.
	isJoinMirrored bool
}

func newCallChecker(c *call, timeline *check.Timeline) *callChecker {
	options := check.CallOptions{
		Name: c.formatName(), Timeline: timeline, CreatorServer: c.Servers[0], MeasureFrom: c.driver.measureFrom,
		Servers: c.Servers, FramesEnd: c.driver.duration, HasMediaDelay: c.driver.Plan.Scenario.Network.MediaDelay > 0,
		ListWindows: c.driver.Plan.Scenario.ListWindows, HasSummaries: c.Group.HasSummaryRoster,
	}
	if observeJoin := c.driver.ObserveJoin; observeJoin != nil {
		options.ObserveJoin = func(trace check.JoinTrace) { observeJoin(c.Group.Name, trace) }
	}
	return &callChecker{Call: check.NewCall(options), call: c, devices: make([]*check.Device, len(c.script.Steps)), users: map[int]userState{}}
}

// validateSubject refuses a record from another process that addRecord could not apply.
func (c *callChecker) validateSubject(r *record) error {
	steps, isValid := c.call.script.Steps, false
	switch {
	case r.kind < recordBanScheduled:
		isValid = r.subject < c.call.driver.Plan.Scenario.Servers.Count
	case r.subject >= len(steps):
	case r.kind < recordJoinScheduled:
		isValid = steps[r.subject].Operation == plan.OperationBan
	case r.kind == recordJoinScheduled:
		isValid = steps[r.subject].Operation == plan.OperationJoin && c.devices[r.subject] == nil
	default:
		isValid = c.devices[r.subject] != nil
	}
	if !isValid {
		return fmt.Errorf("a record of kind %d has the invalid subject %d", r.kind, r.subject)
	}
	return nil
}

func (c *callChecker) addRecord(r record) {
	switch r.kind {
	case recordWatermark:
	case recordServerChange:
		c.RecordServerChange(r.at, r.delay, r.subject, r.membership, r.reason)
	case recordServerSnapshot:
		c.RecordServerSnapshot(r.at, r.delay, r.subject, r.memberships)
	case recordServerStreamBreak:
		c.RecordServerStreamBreak(r.at, r.subject)
	case recordLockoutAttempt:
		c.RecordLockoutAttempt(r.membership, r.frame, r.outcome)
	case recordBanScheduled:
		c.updateUser(r.subject, func(user *userState) { user.isBanned = true })
	case recordBanRequest:
		c.RecordBanRequest(r.at, c.call.formatUserID(r.subject))
	case recordBanReceipt:
		c.RecordBanReceipt(r.at, c.call.formatUserID(r.subject), r.receipt)
	case recordUnsavedBan:
		c.RecordUnsavedBan(r.at, c.call.formatUserID(r.subject), r.receipt)
	case recordJoinScheduled:
		c.devices[r.subject] = c.AddDevice(c.call.formatUserID(r.subject), c.call.formatDeviceID(r.subject), c.call.getSlot(r.subject).Server)
		c.devices[r.subject].RecordJoinScheduled(r.at)
	default:
		c.addDeviceRecord(c.devices[r.subject], &r)
	}
}

func (c *callChecker) addDeviceRecord(device *check.Device, r *record) {
	switch r.kind {
	case recordStart:
		device.RecordStart(r.at)
	case recordLobby:
		device.RecordLobby(r.at, r.keyIndex)
	case recordConnect:
		device.RecordConnect(r.at)
	case recordDisconnect:
		device.RecordDisconnect(r.at, r.cause)
	case recordNodeLoss:
		device.RecordNodeLoss(r.at, r.at-r.delay)
	case recordInterruption:
		device.RecordInterruption(r.at)
	case recordResumption:
		device.RecordResumption(r.at)
	case recordVanish:
		device.RecordVanish(r.at)
	case recordStop:
		device.RecordStop(r.at)
	case recordKeepAlive:
		device.RecordKeepAlive(r.at)
	case recordJoinRequest:
		device.RecordJoinRequest(r.at, r.membership, c.call.getSlot(r.subject).IsSender)
	case recordJoinReceipt:
		device.RecordJoinReceipt(r.at, r.receipt)
		if r.receipt.GetIsMirrored() {
			c.updateUser(r.subject, func(user *userState) { user.isJoinMirrored = true })
		}
	case recordJoinDeferral:
		device.RecordJoinDeferral(r.at)
	case recordJoinRefusal:
		device.RecordJoinRefusal(r.at)
	case recordSnapshot:
		device.RecordSnapshot(r.at)
		c.updateUser(r.subject, func(user *userState) { user.hasJoined = true })
	case recordLeaveRequest:
		device.RecordLeaveRequest(r.at)
	case recordLeaveReceipt:
		device.RecordLeaveReceipt(r.at, r.receipt)
	case recordMembershipEnd:
		device.RecordMembershipEnd(r.at, r.reason)
	case recordRosterAddition:
		device.RecordRosterAddition(r.at, r.membership)
	case recordRosterRemoval:
		device.RecordRosterRemoval(r.at, r.membership, r.reason)
	case recordKeysEncrypted:
		device.RecordKeysEncrypted(r.at, r.keyIndex, r.memberships)
	case recordBucketKey:
		device.RecordBucketKey(r.at, r.keyIndex, r.fingerprint, r.memberships)
	case recordKeyReceived:
		device.RecordKeyReceived(r.at, r.membership, r.keyIndex)
	case recordKeySwitch:
		device.RecordKeySwitch(r.at, r.keyIndex)
	case recordFrameSent:
		device.RecordFrameSent(r.frame)
	case recordFrameWithheld:
		device.RecordFrameWithheld(r.at)
	case recordDecryption:
		device.RecordDecryption(r.at, r.frame, r.outcome)
	case recordHeldDecryption:
		device.RecordHeldDecryption(r.at, r.at-r.delay, r.frame, r.outcome)
	case recordSenderEntry, recordListenerEntry:
		device.RecordOwnEntry(r.at, r.kind == recordSenderEntry)
	case recordPrepared:
		device.RecordPrepared(r.at)
	case recordSpeechRequest:
		device.RecordSpeechRequest(r.at, r.at-r.delay)
	case recordSpeechStart:
		device.RecordSpeechStart(r.at)
	case recordSpeechEnd:
		device.RecordSpeechEnd(r.at)
	case recordSummaryCount:
		device.RecordSummaryCount(r.at, int(r.keyIndex))
	case recordPage, recordLastPage:
		device.RecordRosterPage(r.at, r.memberships, r.kind == recordPage)
	}
}

func (c *callChecker) updateUser(stepIndex int, update func(*userState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	number := c.call.getDevice(stepIndex).User
	user := c.users[number]
	update(&user)
	c.users[number] = user
}

// findReader returns the localpart of a member of the room on server, if possible one whose join no
// single disk loss can have undone.
func (c *callChecker) findReader(server int) (localpart string, isFound bool) {
	if server == c.call.Servers[0] {
		return c.call.formatCreatorLocalpart(), true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, device := range c.call.script.Devices {
		if user := c.users[device.User]; c.call.Slots[device.Slot].Server == server && user.hasJoined && !user.isBanned {
			localpart, isFound = c.call.formatLocalpart(device.User), true
			if user.isJoinMirrored {
				break
			}
		}
	}
	return localpart, isFound
}
