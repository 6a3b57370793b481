package driver

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// stageSendLevel is the send_level of a room with a stage, and the power level of its senders.
	stageSendLevel = 10
	// frameHoldTimeout is how long a receiver may hold a frame. The floor outlasts a speech by that, since P5 covers its last frame.
	frameHoldTimeout = 5 * time.Second
	// revokedFrameDelay is P9's limit. Receivers keep the key for longer, so only the stage can keep them from decrypting.
	revokedFrameDelay = 10 * time.Second
)

// callStage is the stage of a call. Its fields are constant after prepare.
type callStage struct {
	*check.Stage
	// hasLevel has the users of the senders' slots.
	hasLevel map[int]bool
}

type stageSDK interface {
	WatchStage(context.Context) iter.Seq[client.Stage]
}

// newCallStage returns nil unless the call has a stage.
func newCallStage(c *call) *callStage {
	if !c.Group.HasStage {
		return nil
	}
	stage := &callStage{Stage: check.NewStage(c.driver.Timeline), hasLevel: map[int]bool{}}
	for _, device := range c.script.Devices {
		if c.Slots[device.Slot].IsSender {
			stage.hasLevel[device.User] = true
		}
	}
	return stage
}

// prepareStage leaves only the senders' users with the right to send.
func (c *call) prepareStage(ctx context.Context) error {
	if c.stage == nil {
		return nil
	}
	if c.driver.Split != nil || c.driver.PreviousFraction > 0 {
		return errors.New("has_stage needs a call whose devices run in one process, with this release's SDK")
	}
	creator, ctx, err := c.driver.authenticateUser(ctx, c.Servers[0], c.formatCreatorLocalpart())
	if err != nil {
		return err
	}
	for _, device := range c.script.Devices {
		if slot := c.Slots[device.Slot]; slot.IsSender {
			userID := "@" + c.formatLocalpart(device.User) + ":" + c.driver.Environment.GetEndpoint(slot.Server).Name
			response, err := creator.Rooms.SetPowerLevel(ctx, &pb.SetPowerLevelRequest{RoomId: c.roomID, UserId: userID, Level: stageSendLevel})
			if err != nil {
				return fmt.Errorf("set the power level of %s: %w", userID, err)
			}
			c.stage.RecordRequest(check.StageRequest{Server: c.Servers[0], Receipt: response.Receipt, Writes: []check.StageWrite{{Fact: check.HasLevel, Value: true, UserID: userID}}})
		}
	}
	for {
		_, err := creator.Rooms.SetRoomSetting(ctx, &pb.SetRoomSettingRequest{RoomId: c.roomID, Name: "send_level", Value: strconv.Itoa(stageSendLevel)})
		if err == nil {
			return nil
		}
		if !isRetryable(err) || runclock.Sleep(ctx, retryInterval) != nil { // The mirrors may still be starting.
			return fmt.Errorf("set the send_level: %w", err)
		}
	}
}

// changeFloor has the creator give d's user the floor or take it, until that succeeds or fails for good. It records each attempt.
func (d *device) changeFloor(hasFloor bool) {
	c, userID := d.call, d.call.formatUserID(d.stepIndex)
	c.requestAsCreator("change the floor", func(ctx context.Context, services *client.Services) (err error) {
		request := check.StageRequest{Server: c.Servers[0], RequestedAt: c.driver.Clock.GetElapsed(), Writes: []check.StageWrite{{Fact: check.HasFloor, Value: hasFloor, UserID: userID}}}
		var response interface{ GetReceipt() *pb.Receipt }
		if hasFloor {
			response, err = services.Stage.GiveFloor(ctx, &pb.GiveFloorRequest{RoomId: c.roomID, UserId: userID, KeepsOthers: true})
		} else {
			response, err = services.Stage.TakeFloor(ctx, &pb.TakeFloorRequest{RoomId: c.roomID, UserId: userID})
		}
		if request.FinishedAt, request.Receipt = c.driver.Clock.GetElapsed(), response.GetReceipt(); err != nil {
			request.Receipt = client.FindUnsavedReceipt(err)
		}
		c.stage.RecordRequest(request)
		return err
	})
}

// acquireFloor returns once the device may send, or ctx or its call has ended.
func (d *device) acquireFloor(ctx context.Context) {
	if d.call.stage == nil || d.speech.hasFloor {
		return
	}
	if _, err := d.sdk.WaitJoined(ctx); err != nil {
		return
	}
	d.speech.hasFloor = true
	d.changeFloor(true)
	for stage := range d.sdk.(stageSDK).WatchStage(ctx) {
		if stage.MaySend() {
			return
		}
	}
}

// revokeFloor takes the floor from a device that has not muted, and then plays its modified software: a frame that it has
// encrypted in advance goes out at P9's limit. A receiver cannot tell that frame from a new one under a kept key.
func (d *device) revokeFloor(ctx context.Context) {
	c, driver := d.call, d.call.driver
	if !d.speech.hasFloor || runclock.Sleep(ctx, frameHoldTimeout+driver.Plan.Scenario.Network.MediaDelay.ToDuration()) != nil {
		return
	}
	d.speech.hasFloor = false
	frame, err := d.sdk.Encrypt(make([]byte, plaintextSize))
	d.changeFloor(false)
	if err != nil || runclock.Sleep(ctx, revokedFrameDelay) != nil {
		return
	}
	sentAt := driver.Clock.GetElapsed()
	for _, receiver := range c.appendReceivers(nil, d, rand.New(rand.NewPCG(uint64(d.stepIndex), 0))) {
		if sdk := receiver.getSDK(); sdk != nil && receiver.link.getInterruptionEnd()+revokedFrameDelay <= sentAt && receiver.isJoined(ctx) {
			_, err := sdk.Decrypt(frame)
			c.stage.RecordFrame(check.StageFrame{
				SenderUserID: c.formatUserID(d.stepIndex), ReceiverUserID: c.formatUserID(receiver.stepIndex), ReceiverServer: receiver.server,
				SentAt: sentAt, ReceivedAt: driver.Clock.GetElapsed(), IsDecrypted: err == nil,
			})
		}
	}
}

func (d *device) isJoined(ctx context.Context) bool {
	for state := range d.sdk.WatchState(ctx) {
		return state.Phase == client.Joined
	}
	return false
}
