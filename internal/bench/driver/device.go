package driver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/plan"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type presence uint8

const (
	presencePending presence = iota
	presenceMember
	presenceDeparted
)

// device is one SDK instance, from a join step until it leaves, vanishes or crashes.
type device struct {
	plan.Device
	call *call
	// checked is nil in a split call, whose records go through call.recorder.
	checked *check.Device
	server  int
	// stepIndex is that of the join step, and identifies the device in records.
	stepIndex   int
	scheduledAt time.Duration
	hasKeyLog   bool
	link        *accessLink
	// lobby is nil unless the device has had one.
	lobby  *deviceLobby
	speech speech
	// sdk is valid once hasSDK is set.
	sdk    SDKCall
	hasSDK atomic.Bool
	// isSilenced stops the hooks from recording, once the device has vanished or crashed.
	isSilenced               atomic.Bool
	hasConnected, hasReceipt atomic.Bool

	// presence and memberIndex are guarded by call.mutex.
	presence    presence
	memberIndex int

	mutex        sync.Mutex // guards the fields below
	membershipID client.MembershipID
	// membershipCount grows whenever membershipID and the checker's membership change. It is also
	// read without the mutex.
	membershipCount atomic.Int32
	// keys belongs to membershipID, and is nil unless hasKeyLog.
	keys *keyLog
	// earlierFrames were sent before the join, and wait for a key of their sender.
	earlierFrames []sentFrame
	// recentFrames is a circular buffer with a sample of the device's own frames. The next one goes to
	// nextRecentIndex, once nextRecentAt has come.
	nextRecentIndex int
	nextRecentAt    time.Duration
	recentFrames    [recentFrameCount]sentFrame
}

func newDevice(c *call, stepIndex int) *device {
	d := &device{Device: c.getDevice(stepIndex), call: c, server: c.getSlot(stepIndex).Server, stepIndex: stepIndex, scheduledAt: c.script.Steps[stepIndex].At}
	d.link = newAccessLink(c, d.server)
	d.link.isSender.Store(c.Slots[d.Slot].IsSender)
	return d
}

func (d *device) newClientOptions() client.Options {
	c, environment := d.call, d.call.driver.Environment
	endpoint := environment.GetEndpoint(d.server)
	// Devices are assigned to the nodes as by round-robin DNS, and know the other nodes' addresses.
	urls := endpoint.listNodeURLs()
	first := (c.Index + d.stepIndex) % len(urls)
	return client.Options{
		ServerURL: urls[first], FallbackURLs: slices.Concat(urls[:first], urls[first+1:]),
		TLSConfig: endpoint.TLSConfig, Dial: d.link.dial, Clock: environment.GetDeviceClock(),
		Token: client.NewStaticToken(c.tokens[d.User]), UserID: c.formatUserID(d.stepIndex), DeviceID: c.formatDeviceID(d.stepIndex),
	}
}

func startDevice(c *call, stepIndex int, hasKeyLog bool) (*device, error) {
	d := c.lobbies.takeDevice(c, stepIndex)
	if c.driver.Split == nil {
		d.checked = c.checker.devices[stepIndex]
	}
	d.hasKeyLog, d.earlierFrames = hasKeyLog, c.selectEarlierFrames(c.script.Steps[stepIndex])

	d.recordNow(record{kind: recordStart})
	sdk, err := d.startSDK(client.JoinOptions{IsSender: c.Slots[d.Slot].IsSender, PrefersSummary: c.Group.HasSummaryRoster, Observer: d.newObserver()})
	if err != nil {
		return nil, err
	}
	d.sdk = sdk
	d.hasSDK.Store(true)
	c.driver.pendingJoinCount.Add(1)
	c.driver.goroutines.Go(d.watchFirstJoin)
	if d.isPageReader() {
		c.driver.goroutines.Go(d.readPages)
	}
	return d, nil
}

// watchFirstJoin reports the shedding and a refusal of the first join.
func (d *device) watchFirstJoin() {
	d.watchShedding()
	_, err := d.sdk.WaitJoined(d.call.driver.ctx)
	if _, isRefusal := errors.AsType[*client.ServerError](err); !isRefusal {
		return
	}
	d.recordNow(record{kind: recordJoinRefusal})
	d.call.removeMember(d)
	if !d.call.isBanned(d.User) {
		d.call.driver.recordError("join", err)
	}
}

// recordNow records r at the current time, unless the device is silenced.
func (d *device) recordNow(r record) {
	if !d.isSilenced.Load() {
		d.recordAt(d.call.driver.Clock.GetElapsed(), r)
	}
}

func (d *device) recordAt(at time.Duration, r record) {
	r.subject, r.at = d.stepIndex, at
	if d.checked != nil {
		d.call.checker.addDeviceRecord(d.checked, &r)
	} else {
		d.call.recorder.addRecord(r)
	}
}

func (d *device) newObserver() *client.Observer {
	return &client.Observer{
		KeepAliveSent:    func() { d.recordNow(record{kind: recordKeepAlive}) },
		ConnectionUp:     d.observeConnection,
		ConnectionDown:   d.observeDisconnection,
		MoveStarted:      func() { d.link.isDiallingMove.Store(true) },
		MoveEnded:        d.observeMoveEnd,
		JoinSent:         d.observeJoinRequest,
		SnapshotApplied:  d.observeSnapshot,
		JoinAcknowledged: d.observeJoinReceipt,
		LeaveAcknowledged: func(receipt client.Receipt) {
			d.recordNow(record{kind: recordLeaveReceipt, receipt: convertReceipt(receipt)})
		},
		MembershipEnded: d.observeMembershipEnd,
		RosterChanged:   d.observeRosterChange,
		SummaryChanged:  func(memberCount int) { d.recordNow(record{kind: recordSummaryCount, keyIndex: uint64(memberCount)}) },
		KeyEncrypted: func(index client.KeyIndex, recipients []client.MembershipID) {
			d.recordNow(record{kind: recordKeysEncrypted, keyIndex: uint64(index), memberships: convertIDs(recipients)})
		},
		BucketKeyUsed: func(index client.KeyIndex, fingerprint uint64, enrolled []client.MembershipID) {
			d.recordNow(record{kind: recordBucketKey, keyIndex: uint64(index), fingerprint: fingerprint, memberships: convertIDs(enrolled)})
		},
		KeyReceived: d.observeKey,
		SenderKeyChanged: func(index client.KeyIndex) {
			d.recordNow(record{kind: recordKeySwitch, keyIndex: uint64(index)})
		},
	}
}

func (d *device) observeConnection() {
	d.link.activeNodeIndex.Store(d.link.nodeIndex.Load())
	if !d.lobby.deferConnection(true) {
		d.recordConnection()
	}
}

func (d *device) recordConnection() {
	d.recordNow(record{kind: recordConnect})
	hadConnected := d.hasConnected.Swap(true)
	if !hadConnected {
		d.measureJoinStage(func(group *GroupResult) *check.Histogram { return &group.JoinToConnection })
	}
}

func (d *device) observeJoinRequest(id client.MembershipID, _ bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.recordNow(record{kind: recordJoinRequest, membership: convertID(id)})
	if id == d.membershipID {
		return
	}
	d.membershipID = id
	if d.hasKeyLog {
		d.keys = &keyLog{holder: id}
	}
	d.membershipCount.Add(1)
}

func (d *device) observeSnapshot(client.MembershipID, int) {
	d.recordAt(d.call.driver.Clock.GetElapsed(), record{kind: recordSnapshot})
	d.call.addMember(d)
}

func (d *device) observeJoinReceipt(receipt client.Receipt) {
	d.recordNow(record{kind: recordJoinReceipt, receipt: convertReceipt(receipt)})
	hadReceipt := d.hasReceipt.Swap(true)
	if !hadReceipt {
		d.measureJoinStage(func(group *GroupResult) *check.Histogram { return &group.JoinToReceipt })
	}
}

func (d *device) measureJoinStage(selectStage func(*GroupResult) *check.Histogram) {
	driver := d.call.driver
	if latency := driver.Clock.GetElapsed() - d.scheduledAt; driver.isMeasured(d.scheduledAt) {
		driver.updateResult(func(result *Result) { selectStage(result.getGroup(d.call.Group.Name)).Add(latency) })
	}
}

func (d *device) observeMembershipEnd(_ client.MembershipID, reason pb.LeaveReason) {
	d.recordNow(record{kind: recordMembershipEnd, reason: reason})
	d.retireKeyLog()
	// After an expired lease the SDK rejoins, and its frames count as withheld until it has.
	if reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		d.call.removeMember(d)
	} else if d.hasSDK.Load() {
		d.call.driver.goroutines.Go(d.watchShedding) // It reads the state after this hook, when the rejoin has begun.
	}
}

func (d *device) observeRosterChange(change client.RosterChange) {
	// Only a hook writes membershipID.
	if change.Member.ID == d.membershipID && !d.call.Slots[d.Slot].IsSender {
		d.observeOwnEntry(change.Member)
	}
	switch change.Kind {
	case client.MemberAdded:
		d.recordNow(record{kind: recordRosterAddition, membership: convertID(change.Member.ID)})
	case client.MemberRemoved:
		d.recordNow(record{kind: recordRosterRemoval, membership: convertID(change.Member.ID), reason: change.Reason})
	}
}

func (d *device) observeKey(key client.Key) {
	d.recordNow(record{kind: recordKeyReceived, membership: convertID(key.Sender), keyIndex: uint64(key.Index)})
	d.keepKey(key)
}

// depart takes the device out of the exchange of frames. Its keys go on trying them.
func (d *device) depart() {
	d.call.removeMember(d)
	d.retireKeyLog()
}

func (d *device) leave() {
	d.depart()
	d.recordNow(record{kind: recordLeaveRequest})
	driver := d.call.driver
	driver.goroutines.Go(func() {
		_, err := d.sdk.Leave(driver.ctx)
		if _, isRemoved := errors.AsType[*client.RemovedError](err); err != nil && !isRemoved && !errors.Is(err, context.Canceled) {
			driver.recordError("leave", err)
		}
		d.recordNow(record{kind: recordStop})
		d.stop()
	})
}

func (d *device) vanish() {
	d.depart()
	d.recordNow(record{kind: recordVanish})
	d.isSilenced.Store(true)
	d.link.freeze()
	d.call.driver.goroutines.Go(d.stop)
}

func (d *device) crash() {
	d.depart()
	d.recordNow(record{kind: recordStop})
	d.isSilenced.Store(true)
	d.link.disconnectUntil(never)
	d.call.driver.goroutines.Go(d.stop)
}

// interrupt applies a stall or a disconnection that lasts until end. Interruptions may overlap.
func (d *device) interrupt(end time.Duration, applyToLink func(end time.Duration)) {
	driver := d.call.driver
	end = min(end, driver.duration)
	// The mutex keeps the end of one interruption from being recorded after the start of the next.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.recordNow(record{kind: recordInterruption})
	applyToLink(end)
	driver.goroutines.Go(func() {
		if driver.Clock.WaitUntil(driver.ctx, end) != nil {
			return
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.link.getInterruptionEnd() <= end {
			d.recordNow(record{kind: recordResumption})
		}
	})
}

// stop releases the SDK instance.
func (d *device) stop() {
	d.isSilenced.Store(true)
	d.sdk.Close()
}

func convertID(id client.MembershipID) check.MembershipID { return check.MembershipID(id) }

func convertIDs(ids []client.MembershipID) []check.MembershipID {
	converted := make([]check.MembershipID, len(ids))
	for index, id := range ids {
		converted[index] = convertID(id)
	}
	return converted
}

// parseID converts a membership ID from the API. One of another size matches no membership, so the
// checker reports it.
func parseID(encoded []byte) check.MembershipID {
	var id client.MembershipID
	if len(encoded) == len(id) {
		id = client.MembershipID(encoded)
	}
	return convertID(id)
}

func convertReceipt(receipt client.Receipt) *pb.Receipt {
	return &pb.Receipt{EventId: receipt.EventID, IsMirrored: receipt.IsMirrored}
}
