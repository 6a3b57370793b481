package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// filterMembers returns a deviceOptions.filterFrame that changes each member of a snapshot or a delta.
func filterMembers(change func(*pb.Member)) func(*pb.ServerFrame) bool {
	return func(frame *pb.ServerFrame) bool {
		for _, message := range frame.Messages {
			for _, member := range slices.Concat(message.GetSnapshot().GetMembers(), message.GetDelta().GetMembers()) {
				change(member)
			}
		}
		return true
	}
}

// newIntruderOptions describes a modified client, which distributes keys and encrypts whatever its role.
func newIntruderOptions(server int, id string) deviceOptions {
	return deviceOptions{server: server, id: id, filterFrame: filterMembers(func(member *pb.Member) {
		if member.DeviceId == id {
			member.StageRole, member.IsSender = pb.StageRole_STAGE_ROLE_UNSPECIFIED, true
		}
	})}
}

func (f *fixture) setSetting(name, value string) {
	f.Helper()
	_, err := f.newRoomClient(serverA, creatorName).SetRoomSetting(f.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: name, Value: value})
	f.requireNoError(err)
}

// stageFixture has a public room with a stage, whose creator on serverA is not in the call.
type stageFixture struct {
	*fixture
	chair *client.Services
}

func simulateStage(t *testing.T, sendLevel string, test func(stageFixture)) {
	simulateRoom(t, 3, func(f *fixture) {
		f.setSetting("send_level", sendLevel)
		test(stageFixture{f, f.newUserServices(serverA, creatorName)})
	})
}

func (f stageFixture) joinListener(server int, id string) *device {
	return f.startDevice(deviceOptions{server: server, id: id, isListener: true, prefersSummary: server == serverC}).waitJoined()
}

// giveFloor waits for the entry of speaker on the chair's server. speaker is nil for the next in the queue.
func (f stageFixture) giveFloor(speaker *device, duration time.Duration) string {
	f.Helper()
	time.Sleep(defaultRoundTrip)
	request := &pb.GiveFloorRequest{RoomId: f.roomID, DurationMs: uint32(duration.Milliseconds())}
	if speaker != nil {
		request.UserId = f.formatUserID(speaker.server, speaker.user)
	}
	response, err := f.chair.Stage.GiveFloor(f.Context(), request)
	f.requireNoError(err)
	return response.Receipt.Moderation.UserIds[0]
}

func (f stageFixture) takeFloor() {
	f.Helper()
	_, err := f.chair.Stage.TakeFloor(f.Context(), &pb.TakeFloorRequest{RoomId: f.roomID})
	f.requireNoError(err)
}

func (f stageFixture) waitForRole(d *device, role pb.StageRole) {
	f.Helper()
	f.waitUntil(time.Second, func() error {
		if stage := d.GetStage(); stage.Role != role {
			return fmt.Errorf("device %s has the stage %+v, expected the role %v", d.id, stage, role)
		}
		return nil
	})
}

func verifyHeard(speaker *device, receivers ...*device) func() error {
	return func() error { return verifyMedia([]*device{speaker}, receivers) }
}

// verifyRefused checks that speaker encrypts, and that no receiver decrypts or exports its key.
func verifyRefused(speaker *device, receivers ...*device) func() error {
	return func() error {
		frame, err := speaker.Encrypt(nil)
		if err != nil {
			return err
		}
		for _, receiver := range receivers {
			isExported := slices.ContainsFunc(receiver.ExportReceiverKeys(), func(key client.Key) bool { return key.Sender == frame.Sender })
			if _, err := receiver.Decrypt(frame); isExported || !errors.Is(err, client.ErrNoRightToSend) && !errors.Is(err, client.ErrUnknownSender) {
				return fmt.Errorf("device %s decrypts with the error %w, and is_exported is %t; expected a refusal of the sender", receiver.id, err, isExported)
			}
		}
		return nil
	}
}

func TestFloorIsTakenWithoutTheSpeakersServer(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(stageFixture){
		"pause": func(f stageFixture) { f.requireNoError(f.Servers[serverB].Pause()) },
		"cut":   func(f stageFixture) { f.cutServer(serverB) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateStage(t, "50", func(f stageFixture) {
				a, c, speaker := f.joinListener(serverA, "a"), f.joinListener(serverC, "c"), f.join(serverB, "speaker")
				f.giveFloor(speaker, 0)
				f.waitUntil(time.Second, verifyHeard(speaker, a, c))
				injectFault(f)
				f.takeFloor()
				f.waitUntil(time.Second, verifyRefused(speaker, a, c))
				f.requireThroughout(3*time.Second, verifyRefused(speaker, a, c))
			})
		})
	}
}

func TestOnlyTheNextDistributesKeysAndOnlyTheFloorIsDecrypted(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		a, c, first := f.joinListener(serverA, "a"), f.joinListener(serverC, "c"), f.joinListener(serverB, "first")
		intruder := f.startDevice(newIntruderOptions(serverB, "intruder")).waitJoined()
		f.requireNoError(intruder.RaiseHand(f.Context()))
		f.requireThroughout(3*time.Second, verifyRefused(intruder, a, c))
		if count := len(a.getObservations().keys) + len(c.getObservations().keys) + len(first.getObservations().keys); count > 0 {
			f.Fatalf("%d keys of the audience were delivered, expected none", count)
		}
		if err := first.PrepareToSpeak(f.Context()); !errors.Is(err, client.ErrNoRightToSend) {
			f.Fatalf("PrepareToSpeak returned %v, expected %v", err, client.ErrNoRightToSend)
		}

		f.giveFloor(first, 0)
		f.waitForRole(first, pb.StageRole_STAGE_ROLE_FLOOR)
		f.requireNoError(first.StartSpeaking(f.Context()))
		f.waitUntil(time.Second, verifyHeard(first, a, c))
		f.waitUntil(10*time.Second, func() error {
			if !slices.ContainsFunc(c.getObservations().keys, func(key client.Key) bool { return key.Sender == intruder.GetMembershipID() }) {
				return errors.New("device c lacks the key of the next speaker")
			}
			return nil
		})
		f.requireNoError(verifyRefused(intruder, a, c)())
		earlyFrame, err := intruder.Encrypt(nil)
		f.requireNoError(err)
		heldErrors := make(chan error, 1)
		c.DecryptOrHold(earlyFrame, func(_ []byte, err error) { heldErrors <- err })
		time.Sleep(time.Second)

		f.giveFloor(nil, 0)
		f.waitUntil(time.Second, verifyHeard(intruder, a, c))
		if err := <-heldErrors; !errors.Is(err, client.ErrNoRightToSend) {
			f.Fatalf("a frame from over 1 s before the floor has the result %v, expected %v", err, client.ErrNoRightToSend)
		}
		f.waitForRole(first, pb.StageRole_STAGE_ROLE_AUDIENCE) // Its server may publish the grant after the receivers' servers.
		if _, err := first.Encrypt(nil); !errors.Is(err, client.ErrNoRightToSend) {
			f.Errorf("the previous speaker encrypts with the error %v, expected %v", err, client.ErrNoRightToSend)
		}
	})
}

func TestSilenceOutlastsARejoinAndRestartsUntilTheCallEnds(t *testing.T) {
	simulateStage(t, "0", func(f stageFixture) {
		a, heckler := f.join(serverA, "a"), f.join(serverB, "heckler")
		f.waitUntil(time.Second, f.verifyCall(a, heckler))
		_, err := f.chair.Stage.SetSilenced(f.Context(), &pb.SetSilencedRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "heckler"), IsSilenced: true})
		f.requireNoError(err)
		f.waitForRole(heckler, pb.StageRole_STAGE_ROLE_SILENCED)
		heckler.hangUp()
		f.restartServer(serverA, nil)
		f.restartServer(serverB, (*Server).WipeData)
		time.Sleep(15 * time.Second)
		options := newIntruderOptions(serverB, "tablet")
		options.user = "heckler"
		heckler, c := f.startDevice(options).waitJoined(), f.join(serverC, "c")
		f.waitUntil(time.Second, verifyHeard(a, heckler, c))
		f.requireThroughout(3*time.Second, verifyRefused(heckler, a, c))

		_, err = f.chair.Rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID})
		f.requireNoError(err)
		f.waitUntil(time.Second, verifyHeard(f.join(serverB, "heckler"), f.join(serverA, "a")))
	})
}

func TestTimedFloorEndsOnEveryServerWhateverItsClock(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		f.requireNoError(errors.Join(f.Servers[serverA].SetClockOffset(-time.Hour), f.Servers[serverC].SetClockOffset(time.Hour)))
		a, speaker := f.joinListener(serverA, "a"), f.startDevice(newIntruderOptions(serverB, "speaker")).waitJoined()
		f.giveFloor(speaker, time.Minute)
		time.Sleep(30 * time.Second)
		c := f.joinListener(serverC, "c")
		f.waitUntil(10*time.Second, verifyHeard(speaker, a, c))
		f.requireThroughout(15*time.Second, verifyHeard(speaker, a, c))
		f.Servers[serverA].Crash()
		f.waitUntil(16*time.Second, verifyRefused(speaker, c))
	})
}

func TestQueueKeepsTheOrderOfHandsAcrossWrongClocks(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		f.requireNoError(errors.Join(f.Servers[serverB].SetClockOffset(time.Hour), f.Servers[serverC].SetClockOffset(-time.Hour)))
		queue := []*device{f.joinListener(serverB, "first"), f.joinListener(serverC, "second"), f.joinListener(serverA, "third")}
		raiseHands := func() {
			for _, d := range queue {
				f.requireNoError(d.RaiseHand(f.Context()))
				time.Sleep(defaultRoundTrip)
			}
		}
		raiseHands()
		_, err := f.chair.Stage.LowerHand(f.Context(), &pb.LowerHandRequest{RoomId: f.roomID})
		f.requireNoError(err)
		if _, err := f.chair.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID}); getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			f.Fatalf("GiveFloor returned %v for an empty queue, expected NOT_FOUND", err)
		}
		slices.Reverse(queue)
		time.Sleep(defaultRoundTrip)
		raiseHands()
		f.requireNoError(queue[0].RaiseHand(f.Context()))
		for _, d := range queue {
			if actual, expected := f.giveFloor(nil, 0), f.formatUserID(d.server, d.user); actual != expected {
				f.Fatalf("%s got the floor, expected %s", actual, expected)
			}
		}
	})
}

func TestFloorWritesNoControlEventAndReachesAServerByCheckpoint(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		former, speaker := f.startDevice(newIntruderOptions(serverB, "former")).waitJoined(), f.join(serverB, "speaker")
		countControlEvents := func() int {
			return len(slices.DeleteFunc(f.listEvents(serverA, ""), func(listed *pb.HistoryEvent) bool { return event.GetClass(listed.Event) == event.ClassCall }))
		}
		time.Sleep(time.Second)
		controlCount := countControlEvents()
		for range 300 {
			f.giveFloor(former, 0)
			f.giveFloor(speaker, 0)
		}
		if count := countControlEvents(); count != controlCount {
			f.Errorf("the room has %d control events, expected %d", count, controlCount)
		}
		// The history takes over 5 s on these links.
		f.degradeLinks(serverC, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 16_000})
		c := f.joinListener(serverC, "c")
		f.waitUntil(2*time.Second, verifyHeard(speaker, c))
		f.requireThroughout(30*time.Second, func() error { return errors.Join(verifyHeard(speaker, c)(), verifyRefused(former, c)()) })
	})
}

func TestRaisedHandsCauseNoWriteToABystander(t *testing.T) {
	slow.SkipIfShort(t)
	simulateStage(t, "50", func(f stageFixture) {
		const handCount = 150
		var frameCount atomic.Int64
		bystander := f.startDevice(deviceOptions{server: serverA, id: "bystander", isListener: true, filterFrame: func(*pb.ServerFrame) bool { return frameCount.Add(1) > 0 }})
		var residents []*device
		for index := range handCount {
			residents = append(residents, f.joinListener(serverB+index%2, fmt.Sprint("resident", index)))
		}
		time.Sleep(5 * time.Second)
		previousCount, startedAt := frameCount.Load(), time.Now()
		for _, resident := range residents {
			f.requireNoError(resident.RaiseHand(f.Context()))
		}
		time.Sleep(5 * time.Second)
		keepAliveCount := int64(time.Since(startedAt)/limits.KeepAliveInterval) + 1
		if count, stage := frameCount.Load()-previousCount, bystander.GetStage(); count > keepAliveCount || stage.HandCount != handCount {
			f.Errorf("the bystander got %d frames and has %+v, expected the answers to %d keep-alives and %d hands", count, stage, keepAliveCount, handCount)
		}
	})
}

func TestClosedCallAdmitsOnlyModeratorsUntilItIsOpened(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		resident := f.joinListener(serverB, "resident")
		_, err := f.chair.Rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID, ClosesCall: true})
		f.requireNoError(err)
		<-resident.Done()
		f.join(serverA, creatorName)
		for _, server := range []int{serverB, serverC} {
			_, err = f.startDevice(deviceOptions{server: server, id: fmt.Sprint("early", server), useLobby: func(lobby *client.Lobby) {
				if preview, err := lobby.WaitPrepared(f.Context()); err != nil || !preview.IsClosed || !preview.ForbidsSending {
					f.Errorf("the lobby has %+v and the error %v, expected a closed call without the right to send", preview, err)
				}
			}}).WaitJoined(f.Context())
			if refusal, _ := errors.AsType[*client.ServerError](err); refusal == nil || refusal.Denial.Cause != pb.DenialCause_DENIAL_CAUSE_CALL_CLOSED {
				f.Errorf("the join on server %d returned %v, expected CALL_CLOSED", server, err)
			}
		}
		f.setSetting("join_call_level", "")
		time.Sleep(defaultRoundTrip)
		resident = f.joinListener(serverB, "resident")
		f.setSetting("join_call_level", "1")
		if <-resident.Done(); resident.GetState().Reason != pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
			f.Errorf("the call has ended with %+v, expected CALL_ENDED", resident.GetState())
		}
	})
}

func TestDemotionEndsAModeratorsFloorAndRevivesNone(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		deputy, earlier, later := f.newUserServices(serverC, "deputy"), f.join(serverB, "earlier"), f.join(serverB, "later")
		setDeputyLevel := func(level int64) {
			_, err := f.chair.Rooms.SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverC, "deputy"), Level: level})
			f.requireNoError(err)
			time.Sleep(time.Second)
		}
		_, err := deputy.Rooms.JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
		f.requireNoError(err)
		f.giveFloor(earlier, 0)
		request := &pb.GiveFloorRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "later")}
		if _, err := deputy.Stage.GiveFloor(f.Context(), request); getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
			f.Fatalf("GiveFloor at level 0 returned %v, expected FORBIDDEN", err)
		}
		setDeputyLevel(50)
		_, err = deputy.Stage.GiveFloor(f.Context(), request)
		f.requireNoError(err)
		f.waitForRole(later, pb.StageRole_STAGE_ROLE_FLOOR)
		_, err = deputy.Stage.SetSilenced(f.Context(), &pb.SetSilencedRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, creatorName), IsSilenced: true})
		if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
			f.Fatalf("silencing the creator returned %v, expected FORBIDDEN", err)
		}
		setDeputyLevel(0)
		f.waitForRole(later, pb.StageRole_STAGE_ROLE_AUDIENCE)
		f.waitForRole(earlier, pb.StageRole_STAGE_ROLE_AUDIENCE)
	})
}

// P5: the speaker is on the chair's server, and its media takes no time.
func TestFirstFramesOfTheFloorAreDecrypted(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		receiver, speaker := f.joinListener(serverB, "receiver"), f.joinListener(serverA, "speaker")
		time.AfterFunc(time.Second, func() {
			_, _ = f.chair.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "speaker")})
		})
		for stage := range speaker.WatchStage(f.Context()) {
			if stage.MaySend() {
				break
			}
		}
		f.requireNoError(speaker.StartSpeaking(f.Context()))
		results := make(chan error, 200)
		for range cap(results) {
			frame, err := speaker.Encrypt(nil)
			f.requireNoError(err)
			receiver.DecryptOrHold(frame, func(_ []byte, err error) { results <- err })
			time.Sleep(time.Millisecond)
		}
		refusedCount := 0
		for range cap(results) {
			if <-results != nil {
				refusedCount++
			}
		}
		if refusedCount > 0 {
			f.Errorf("the frames of the first %d ms are refused at a round trip of %v, expected none", refusedCount, defaultRoundTrip)
		}
	})
}
