package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

var stageActions = []hallAction{
	{12, func(h *townHall, random *rand.Rand) { h.actAsMember(random, (*client.Call).RaiseHand) }},
	{2, func(h *townHall, random *rand.Rand) { h.actAsMember(random, (*client.Call).LowerHand) }},
	{2, func(h *townHall, random *rand.Rand) { h.actAsMember(random, leaveCall) }},
	{8, giveRandomFloor},
	{4, takeRandomFloor},
	{4, setRandomSilence},
	{2, lowerRandomHand},
	{2, setRandomSendLevel},
	{1, closeAndOpenCall},
}

func leaveCall(call *client.Call, ctx context.Context) error { //nolint:revive // It has the signature of a method.
	_, err := call.Leave(ctx)
	return err
}

func (h *townHall) actAsMember(random *rand.Rand, action func(*client.Call, context.Context) error) {
	ctx, cancel := context.WithTimeout(h.ctx, hallRequestTimeout)
	defer cancel()
	_ = action(h.selectDevice(random).Call, ctx)
}

// selectResident favours the one who ignores the stage.
func (h *townHall) selectResident(random *rand.Rand) *hallUser {
	return h.residents[max(random.IntN(len(h.residents)+3)-3, 0)]
}

// selectTarget returns the ID of a resident or a guest, or one in three times "".
func (h *townHall) selectTarget(random *rand.Rand) string {
	if random.IntN(3) == 0 {
		return ""
	}
	return h.getUserID(h.selectDevice(random))
}

// moderate records the request of a random moderator. send returns its writes, which may depend on the receipt.
func (h *townHall) moderate(random *rand.Rand, send func(context.Context, *client.Services) (*pb.Receipt, []check.StageWrite)) {
	moderator := selectRandom(random, h.moderators)
	ctx, cancel := context.WithTimeout(h.ctx, hallRequestTimeout)
	defer cancel()
	request := check.StageRequest{Server: moderator.server, RequestedAt: h.Clock.GetElapsed()}
	request.Receipt, request.Writes = send(ctx, moderator.services)
	request.FinishedAt = h.Clock.GetElapsed()
	h.stage.RecordRequest(request)
}

func giveRandomFloor(h *townHall, random *rand.Rand) {
	h.moderate(random, func(ctx context.Context, services *client.Services) (*pb.Receipt, []check.StageWrite) {
		request := &pb.GiveFloorRequest{RoomId: h.roomID, UserId: h.selectTarget(random), KeepsOthers: random.IntN(4) == 0}
		response, err := services.Stage.GiveFloor(ctx, request)
		userID := request.UserId
		if err == nil {
			userID = response.Receipt.Moderation.UserIds[0]
		} else if getRefusal(err).GetCode() == pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			return nil, nil
		}
		writes := []check.StageWrite{{Fact: check.HasFloor, Value: true, UserID: userID}}
		if !request.KeepsOthers {
			writes = append(writes, check.StageWrite{Fact: check.HasFloor, ExceptUserID: userID})
		}
		return response.GetReceipt(), writes
	})
}

func takeRandomFloor(h *townHall, random *rand.Rand) {
	h.moderate(random, func(ctx context.Context, services *client.Services) (*pb.Receipt, []check.StageWrite) {
		request := &pb.TakeFloorRequest{RoomId: h.roomID, UserId: h.selectTarget(random)}
		response, _ := services.Stage.TakeFloor(ctx, request)
		return response.GetReceipt(), []check.StageWrite{{Fact: check.HasFloor, UserID: request.UserId}}
	})
}

func setRandomSilence(h *townHall, random *rand.Rand) {
	h.moderate(random, func(ctx context.Context, services *client.Services) (*pb.Receipt, []check.StageWrite) {
		request := &pb.SetSilencedRequest{RoomId: h.roomID, UserId: h.getUserID(h.selectDevice(random)), IsSilenced: random.IntN(3) > 0}
		response, _ := services.Stage.SetSilenced(ctx, request)
		writes := []check.StageWrite{{Fact: check.IsSilenced, Value: request.IsSilenced, UserID: request.UserId}}
		if request.IsSilenced {
			writes = append(writes, check.StageWrite{Fact: check.HasFloor, UserID: request.UserId})
		}
		return response.GetReceipt(), writes
	})
}

func lowerRandomHand(h *townHall, random *rand.Rand) {
	h.moderate(random, func(ctx context.Context, services *client.Services) (*pb.Receipt, []check.StageWrite) {
		response, _ := services.Stage.LowerHand(ctx, &pb.LowerHandRequest{RoomId: h.roomID, UserId: h.selectTarget(random)})
		return response.GetReceipt(), nil
	})
}

func setRandomSendLevel(h *townHall, random *rand.Rand) {
	h.moderate(random, func(ctx context.Context, services *client.Services) (*pb.Receipt, []check.StageWrite) {
		value := selectRandom(random, []string{"0", "50"})
		response, _ := services.Rooms.SetRoomSetting(ctx, &pb.SetRoomSettingRequest{RoomId: h.roomID, Name: "send_level", Value: value})
		return response.GetReceipt(), []check.StageWrite{{Fact: check.HasLevel, Value: value == "0"}}
	})
}

func closeAndOpenCall(h *townHall, random *rand.Rand) {
	h.moderate(random, func(ctx context.Context, services *client.Services) (*pb.Receipt, []check.StageWrite) {
		response, _ := services.Rooms.EndCall(ctx, &pb.EndCallRequest{RoomId: h.roomID, ClosesCall: random.IntN(2) == 0})
		return response.GetReceipt(), []check.StageWrite{{Fact: check.HasFloor}, {Fact: check.IsSilenced}, {Fact: check.HasAdmission}}
	})
	time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
	h.moderate(random, func(ctx context.Context, services *client.Services) (*pb.Receipt, []check.StageWrite) {
		response, _ := services.Rooms.SetRoomSetting(ctx, &pb.SetRoomSettingRequest{RoomId: h.roomID, Name: "join_call_level"})
		return response.GetReceipt(), nil
	})
}

// receiveFrame completes record, and records it if the receiver is attached.
func (h *townHall) receiveFrame(receiver *device, frame client.Frame, record check.StageFrame) {
	if receiver.GetState().Phase != client.Joined {
		return
	}
	receiver.DecryptOrHold(frame, func(_ []byte, err error) {
		if record.ReceivedAt, record.IsDecrypted = h.Clock.GetElapsed(), err == nil; err == nil || errors.Is(err, client.ErrNoRightToSend) {
			h.stage.RecordFrame(record)
		}
	})
}

// verifyFinalStage passes the floor along a queue that every server and device must agree on, and then closes the call.
func verifyFinalStage(h *townHall) {
	h.setSetting("join_call_level", "")
	h.setSetting("send_level", "50")
	h.waitUntil(hallSettleTimeout, h.verifyAllJoined)
	for _, resident := range h.residents {
		h.requireNoError(resident.getDevice().RaiseHand(h.ctx))
		h.requireNoError(h.setSilenced(h.moderators[0].services, resident.userID, false)) // The queue omits a silenced user.
	}
	var queue []*pb.RosterEntry
	h.waitUntil(10*time.Second, func() (err error) {
		queue, err = h.readAgreedQueue()
		return err
	})
	for _, entry := range queue[:3] {
		response, err := h.moderators[1].services.Stage.GiveFloor(h.ctx, &pb.GiveFloorRequest{RoomId: h.roomID})
		if h.requireNoError(err); response.Receipt.Moderation.UserIds[0] != entry.UserId {
			h.Fatalf("%v got the floor, expected %s", response.Receipt.Moderation.UserIds, entry.UserId)
		}
		h.waitUntil(10*time.Second, func() error { return h.verifyOnlySpeaker(entry.UserId) })
	}
	_, err := h.moderators[0].services.Rooms.EndCall(h.ctx, &pb.EndCallRequest{RoomId: h.roomID, ClosesCall: true})
	h.requireNoError(err)
	time.Sleep(10 * time.Second)
	for _, resident := range h.residents {
		if state := resident.getDevice().GetState(); state.Phase == client.Joined {
			h.Errorf("%s is in the closed call", resident.userID)
		}
	}
	h.setSetting("join_call_level", "")
	h.waitUntil(hallSettleTimeout, h.verifyAllJoined)
}

func (h *townHall) readAgreedQueue() (queue []*pb.RosterEntry, _ error) {
	for _, user := range h.listUsers() {
		listed, err := user.services.Stage.ListHands(h.ctx, &pb.ListHandsRequest{RoomId: h.roomID})
		if err != nil {
			return nil, err
		}
		if queue == nil {
			queue = listed.Entries
		}
		isSame := slices.EqualFunc(queue, listed.Entries, func(a, b *pb.RosterEntry) bool { return bytes.Equal(a.MembershipId, b.MembershipId) })
		position := 1 + slices.IndexFunc(queue, func(entry *pb.RosterEntry) bool { return entry.UserId == user.userID })
		if stage := user.getDevice().GetStage(); !isSame || len(queue) != len(h.residents) || stage.HandPosition != position || stage.HandCount != len(queue) {
			return nil, fmt.Errorf("%s has the stage %+v and the queue %v, expected %d hands in the order %v", user.userID, stage, listed.Entries, len(h.residents), queue)
		}
	}
	return queue, nil
}

// verifyOnlySpeaker checks that every honest device decrypts speakerID, and no other resident.
func (h *townHall) verifyOnlySpeaker(speakerID string) error {
	for _, sender := range h.residents {
		frame, encryptError := sender.getDevice().Encrypt(nil)
		for _, receiver := range h.listUsers() {
			_, err := receiver.getDevice().Decrypt(frame)
			if receiver != sender && receiver != h.residents[0] && (err == nil) != (sender.userID == speakerID) {
				return fmt.Errorf("while %s has the floor, %s encrypts with the error %w, and %s decrypts with the error %w", speakerID, sender.userID, encryptError, receiver.userID, err)
			}
		}
	}
	return nil
}

func TestCheckerCatchesPlantedFaultsOfTheStage(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		changeMember func(*pb.Member)
		expected     check.Rule
	}{
		"receivers ignore roles": {func(member *pb.Member) { member.StageRole = 0 }, check.RuleDecryptedWithoutRight},
		"receivers miss the floor": {func(member *pb.Member) {
			if member.StageRole == pb.StageRole_STAGE_ROLE_FLOOR {
				member.StageRole = pb.StageRole_STAGE_ROLE_NEXT
			}
		}, check.RuleSpeakerRefused},
	} {
		t.Run(name, func(t *testing.T) {
			s := GenerateScenario(1, SingleDisk)
			s.Faults, s.Duration = nil, 400
			simulateTownHall(t, s, filterMembers(test.changeMember), func(h *townHall, report *check.Report) {
				if report.ViolationsByRule[test.expected] == 0 {
					h.Errorf("%d checks found %v, expected %s", report.Checks[check.P9], report.ViolationsByRule, test.expected)
				}
			})
		})
	}
}
