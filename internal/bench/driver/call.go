package driver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// largeCallSize is the number of slots above which a call is large.
const largeCallSize = 100

// call runs one call. One goroutine plays its script, and others send its frames.
type call struct {
	*plan.Call
	driver *Driver
	script *plan.Script
	// isLocal says for each slot whether its devices run in this process.
	isLocal  []bool
	recorder recorder
	// checker is nil in a part of a split call.
	checker *callChecker
	// roomID and tokens, by user, are set by Prepare.
	roomID string
	tokens map[int]string

	// devices holds the latest running instance of each of script.Devices. Only the script's
	// goroutine uses it.
	devices map[int]*device
	lobbies lobbyTable
	guests  guestTable
	// stage is nil unless the room has one.
	stage *callStage
	// lastSteps has, by user, the index of the last step that is no join. Only the script's goroutine uses it.
	lastSteps map[int]int
	// occupants holds, for each slot, the device that has a roster and has not departed.
	occupants []atomic.Pointer[device]
	// senderByteCount is a part of byteCount.
	byteCount, senderByteCount atomic.Int64

	mutex sync.RWMutex // guards the fields below; no other lock is taken under it
	// members is the non-nil occupants, in no order. members[i].memberIndex is i.
	members []*device
	// departures is the key logs of departed memberships, oldest first.
	departures  []*keyLog
	bannedUsers map[int]bool
	// deviceTime is the time in the measured window of every stay, as if current stays were to last.
	// senderTime is a part of it.
	deviceTime, senderTime time.Duration
}

func newCall(d *Driver, planned *plan.Call) *call {
	script := d.Plan.BuildScript(planned)
	c := &call{
		Call:        planned,
		driver:      d,
		script:      script,
		isLocal:     d.Split.selectSlots(planned, script),
		devices:     map[int]*device{},
		occupants:   make([]atomic.Pointer[device], len(planned.Slots)),
		members:     make([]*device, 0, len(planned.Slots)),
		bannedUsers: map[int]bool{},
	}
	c.stage = newCallStage(c)
	return c
}

func (c *call) getDevice(stepIndex int) plan.Device {
	return c.script.Devices[c.script.Steps[stepIndex].Device]
}

func (c *call) getSlot(stepIndex int) plan.Slot { return c.Slots[c.getDevice(stepIndex).Slot] }

func (c *call) formatName() string { return fmt.Sprintf("%s call %d", c.Group.Name, c.Index) }

func (c *call) formatLocalpart(user int) string { return fmt.Sprintf("call%d-user%d", c.Index, user) }

func (c *call) formatCreatorLocalpart() string { return fmt.Sprintf("call%d-creator", c.Index) }

func (c *call) formatUserID(stepIndex int) string {
	if guestID := c.guests.userIDs[c.getDevice(stepIndex).User]; guestID != "" {
		return guestID
	}
	return "@" + c.formatLocalpart(c.getDevice(stepIndex).User) + ":" + c.driver.Environment.GetEndpoint(c.getSlot(stepIndex).Server).Name
}

func (c *call) formatDeviceID(stepIndex int) string {
	return fmt.Sprintf("device%d", c.script.Steps[stepIndex].Device)
}

// prepare does the work that is no part of a join.
func (c *call) prepare(ctx context.Context) (err error) {
	c.tokens = map[int]string{}
	for _, device := range c.script.Devices {
		if !c.isLocal[device.Slot] {
			continue
		}
		c.tokens[device.User], err = c.driver.Environment.IssueToken(c.Slots[device.Slot].Server, c.formatLocalpart(device.User))
		if err != nil {
			return err
		}
	}
	if part := c.driver.part; part != nil {
		c.roomID, err = part.joinChecker()
		return err
	}
	if err := c.createRoom(ctx); err != nil {
		return err
	}
	if err := c.prepareStage(ctx); err != nil {
		return err
	}
	if err := c.prepareGuests(ctx); err != nil {
		return err
	}
	return c.addPastAttendees(ctx)
}

// createRoom retries while the server is unavailable, because another machine may still be starting it.
func (c *call) createRoom(ctx context.Context) error {
	services, ctx, err := c.driver.authenticateUser(ctx, c.Servers[0], c.formatCreatorLocalpart())
	if err != nil {
		return err
	}
	for {
		response, err := services.Rooms.CreateRoom(ctx, &pb.CreateRoomRequest{
			Name: fmt.Sprintf("Call %d", c.Index), JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC, RoomVersion: uint32(c.Group.RoomVersion),
		})
		if err == nil {
			c.roomID = response.GetRoomId()
			c.checker.RecordReceipt(0, c.Servers[0], response.GetReceipt())
			return nil
		}
		if !isRetryable(err) || runclock.Sleep(ctx, retryInterval) != nil {
			return fmt.Errorf("create a room on server %d: %w", c.Servers[0], err)
		}
	}
}

// isRetryable is false for an answer that the same request would get again.
func isRetryable(err error) bool {
	return !slices.Contains([]connect.Code{
		connect.CodeInvalidArgument, connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeNotFound, connect.CodeUnimplemented,
	}, connect.CodeOf(err))
}

func (c *call) start() {
	c.driver.scripts.Add(1)
	c.driver.goroutines.Go(c.playScript)
	if len(c.Group.RoomChanges) > 0 && c.checker != nil {
		c.driver.goroutines.Go(c.playRoomChanges)
	}
	for server := range c.guests.waiting {
		c.driver.goroutines.Go(func() { c.probeAsWaitingGuest(server) })
	}
	if c.Group.Lobby > 0 {
		c.driver.goroutines.Go(c.playLobbies)
	}
}

func (c *call) playScript() {
	d := c.driver
	for index, step := range c.script.Steps {
		if !c.isLocal[c.getDevice(index).Slot] {
			continue
		}
		if d.Clock.WaitUntil(d.ctx, step.At) != nil {
			break
		}
		isAdmitted := step.Operation != plan.OperationJoin || c.admitJoin(index)
		if lag := d.Clock.GetElapsed() - step.At; d.isMeasured(step.At) {
			d.updateResult(func(result *Result) { result.ScheduleLag.Add(lag) })
		}
		if isAdmitted {
			c.playStep(index)
		}
	}
	d.scripts.Done()
	<-d.ctx.Done()
	for _, device := range c.devices {
		device.stop()
	}
}

// admitJoin reports false if the scenario ends during the wait. The join then counts as incomplete.
func (c *call) admitJoin(index int) bool {
	d := c.driver
	c.recorder.addRecord(record{kind: recordJoinScheduled, subject: index, at: c.script.Steps[index].At})
	ctx, cancel := context.WithTimeout(d.ctx, d.admissionDeadline-d.Clock.GetElapsed())
	defer cancel()
	return d.JoinLimiter.Wait(ctx) == nil
}

func (c *call) playStep(index int) {
	step := c.script.Steps[index]
	if step.Operation == plan.OperationJoin {
		device, err := startDevice(c, index, c.needsKeyLog(index))
		if err != nil {
			c.driver.recordError("start a device", err)
			return
		}
		c.devices[step.Device] = device
		return
	}
	device := c.devices[step.Device]
	if device == nil {
		return
	}
	switch step.Operation {
	case plan.OperationLeave:
		delete(c.devices, step.Device)
		device.leave()
	case plan.OperationVanish:
		delete(c.devices, step.Device)
		device.vanish()
	case plan.OperationCrash:
		delete(c.devices, step.Device)
		device.crash()
	case plan.OperationDisconnect:
		device.interrupt(step.At+step.Gap, device.link.disconnectUntil)
	case plan.OperationStall:
		device.interrupt(step.At+step.Gap, device.link.stallUntil)
	case plan.OperationPrepare, plan.OperationSpeak, plan.OperationMute:
		device.playSpeechStep(step)
	case plan.OperationBan:
		for _, other := range c.devices {
			if other.User == device.User {
				other.retireKeyLog()
			}
		}
		c.mutex.Lock()
		c.bannedUsers[device.User] = true
		c.mutex.Unlock()
		c.recorder.addRecord(record{kind: recordBanScheduled, subject: index, at: step.At})
		c.driver.goroutines.Go(func() { c.banUser(index) })
	}
}

// needsKeyLog reports whether the device that joins at a step keeps the keys that it receives. In a
// large call that takes gigabytes, so only devices whose user has a later step do.
func (c *call) needsKeyLog(index int) bool {
	if len(c.Slots) <= largeCallSize {
		return true
	}
	if c.lastSteps == nil {
		c.lastSteps = map[int]int{}
		for stepIndex, step := range c.script.Steps {
			if step.Operation != plan.OperationJoin {
				c.lastSteps[c.getDevice(stepIndex).User] = stepIndex
			}
		}
	}
	return c.lastSteps[c.getDevice(index).User] > index
}

func (c *call) banUser(stepIndex int) {
	d, hasRequested := c.driver, false
	c.requestAsCreator("ban", func(ctx context.Context, services *client.Services) error {
		if !hasRequested {
			hasRequested = true
			c.recorder.addRecord(record{kind: recordBanRequest, subject: stepIndex, at: d.Clock.GetElapsed()})
		}
		response, err := services.Rooms.BanUser(ctx, &pb.BanUserRequest{RoomId: c.roomID, UserId: c.formatUserID(stepIndex)})
		if err == nil {
			c.recorder.addRecord(record{kind: recordBanReceipt, subject: stepIndex, at: d.Clock.GetElapsed(), receipt: response.GetReceipt()})
		} else if unsaved := client.FindUnsavedReceipt(err); unsaved != nil {
			c.recorder.addRecord(record{kind: recordUnsavedBan, subject: stepIndex, at: d.Clock.GetElapsed(), receipt: unsaved})
		}
		return err
	})
}

// requestAsCreator repeats request while its error is retryable. The creator is cut off with its server's other devices.
func (c *call) requestAsCreator(operation string, request func(context.Context, *client.Services) error) {
	d := c.driver
	isolations := d.Schedule.ListIsolations(c.Servers[0])
	for d.Clock.WaitUntil(d.ctx, skipIntervals(isolations, d.Clock.GetElapsed())) == nil {
		services, userContext, err := d.authenticateUser(d.ctx, c.Servers[0], c.formatCreatorLocalpart())
		if err != nil {
			d.recordError(operation, err)
			return
		}
		ctx, cancel := context.WithTimeout(userContext, apiTimeout)
		err = request(ctx, services)
		cancel()
		if err == nil {
			return
		}
		if !isRetryable(err) || runclock.Sleep(d.ctx, retryInterval) != nil {
			d.recordError(operation, err)
			return
		}
	}
}

func (c *call) isBanned(user int) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.bannedUsers[user]
}

// addMember makes d a sender and receiver of frames, unless it has departed or is one already.
func (c *call) addMember(d *device) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if d.presence != presencePending {
		return
	}
	d.presence, d.memberIndex = presenceMember, len(c.members)
	c.members = append(c.members, d)
	c.occupants[d.Slot].Store(d)
	c.addDeviceTime(d, c.getRemainingMeasuredTime())
	c.driver.pendingJoinCount.Add(-1)
	c.driver.memberCount.Add(1)
}

// removeMember is final for d, and idempotent.
func (c *call) removeMember(d *device) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch d.presence {
	case presencePending:
		c.driver.pendingJoinCount.Add(-1)
	case presenceMember:
		last := c.members[len(c.members)-1]
		c.members[d.memberIndex], last.memberIndex = last, d.memberIndex
		c.members = slices.Delete(c.members, len(c.members)-1, len(c.members))
		c.occupants[d.Slot].Store(nil)
		c.addDeviceTime(d, -c.getRemainingMeasuredTime())
		c.driver.memberCount.Add(-1)
	}
	d.presence = presenceDeparted
}

func (c *call) addDeviceTime(d *device, added time.Duration) {
	c.deviceTime += added
	if d.link.isSender.Load() {
		c.senderTime += added
	}
}

func (c *call) getRemainingMeasuredTime() time.Duration {
	return max(c.driver.duration-max(c.driver.Clock.GetElapsed(), c.driver.measureFrom), 0)
}
