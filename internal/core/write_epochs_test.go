package core

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func newWriteContext(query string) context.Context {
	return writeepoch.WithWrite(context.Background(), must(writeepoch.ParseWrite("@owner:a", must(url.ParseQuery("client=c&"+query)))))
}

func (s *testServer) expectRenameResult(t *testing.T, roomID, query string, expected error) {
	t.Helper()
	if _, err := s.engine.SetRoomName(newWriteContext(query), roomID, "@owner:a", query); !errors.Is(err, expected) {
		t.Errorf("the write with %s returned %v, expected %v", query, err, expected)
	}
}

func TestAbandonedAndResentWritesAreRefusedAfterACrash(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.expectRenameResult(t, r.roomID, "epoch=1&request=2", nil)
		r.restart()
		time.Sleep(10 * time.Second)
		r.expectRenameResult(t, r.roomID, "epoch=0&request=1", writeepoch.ErrSuperseded)
		r.expectRenameResult(t, r.roomID, "epoch=1&request=2", writeepoch.ErrDuplicate)
		r.expectRenameResult(t, r.roomID, "epoch=1&request=3", nil)
		r.expectRenameResult(t, r.roomID, "epoch=0&margin=1&request=4", nil)
	})
}

func TestWriteInABusyRoomIsRefusedOnlyIfSuperseded(t *testing.T) {
	for laterQuery, expected := range map[string]error{"epoch=0&request=2": nil, "epoch=1&request=2": writeepoch.ErrSuperseded} {
		runModeratedRoom(t, func(r moderatedRoom) {
			results := make(chan error)
			var attemptErr error = rooms.NewBusyError("busy")
			go func() {
				_, err := requestHost{r.engine}.Write(newWriteContext("epoch=0&request=1"), func(finish func(*event.Event, error)) { finish(nil, attemptErr) })
				results <- err
			}()
			synctest.Wait()
			r.expectRenameResult(t, r.roomID, laterQuery, nil)
			err := r.engine.update(func() error {
				attemptErr = nil
				r.engine.rooms.ResumeWaiting("busy")
				return nil
			})
			if err := errors.Join(err, <-results); !errors.Is(err, expected) {
				t.Errorf("the write that %s overtook returned %v, expected %v", laterQuery, err, expected)
			}
		})
	}
}

// startJoinInBootstrap returns once a JoinRoom of the invited @bob:b waits for the bootstrap of roomID.
func (f *testFederation) startJoinInBootstrap(ctx context.Context) (roomID string, result <-chan error) {
	a, results := f.servers["a"], make(chan error, 1)
	roomID = a.createPrivateRoom()
	a.applyMemberAction("owner", roomID, "@bob:b", requests.ActionInvite)
	f.cut("a", "b")
	go func() {
		_, err := f.servers["b"].engine.JoinRoom(ctx, roomID, "@bob:b")
		results <- err
	}()
	synctest.Wait()
	return roomID, results
}

func TestJoinThatIsSupersededDuringItsBootstrapIsRefused(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		b := f.servers["b"]
		otherRoomID := b.createRoom()
		roomID, result := f.startJoinInBootstrap(newWriteContext("epoch=0"))
		must(b.engine.SetRoomName(newWriteContext("epoch=1"), otherRoomID, "@owner:b", "later"))
		f.connect("a", "b")
		if err := <-result; !errors.Is(err, writeepoch.ErrSuperseded) {
			t.Errorf("the join returned %v, expected ErrSuperseded", err)
		}
		must(b.engine.JoinRoom(newWriteContext("epoch=1&request=1"), roomID, "@bob:b"))
		time.Sleep(time.Second)
		f.servers["a"].expectMembership(roomID, "@bob:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

func TestAbandonedLeaveEndsNoLaterCall(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@bob:a")
		leaveRoom := func(epoch string) error {
			write := must(writeepoch.ParseWrite("@bob:a", url.Values{"client": {"c"}, "epoch": {epoch}}))
			_, err := r.engine.LeaveRoom(writeepoch.WithWrite(context.Background(), write), r.roomID, "@bob:a")
			return err
		}
		// The second Join has a lower epoch, and is admitted too.
		for index, deviceID := range []string{"phone", "laptop"} {
			device := &testDevice{server: r.testServer, userID: "@bob:a", deviceID: deviceID, roomID: r.roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
			rand.Read(device.publicKey)
			device.writeEpoch = &pb.WriteEpoch{ClientId: "c", Epoch: uint64(2 - index)}
			device.connect(false)
			time.Sleep(10 * time.Second)
			if err := leaveRoom("1"); !errors.Is(err, writeepoch.ErrSuperseded) {
				t.Fatalf("the abandoned LeaveRoom returned %v after the join of %s, expected ErrSuperseded", err, deviceID)
			}
			entries := must(r.engine.GetRoomView(context.Background(), r.roomID, "@owner:a", pb.RoomView_ROOM_VIEW_UNSPECIFIED)).Entries
			if len(entries) != index+1 {
				t.Errorf("the call has %d entries after the join of %s, expected %d", len(entries), deviceID, index+1)
			}
		}
		r.restart()
		time.Sleep(10 * time.Second)
		if err := leaveRoom("1"); !errors.Is(err, writeepoch.ErrSuperseded) {
			t.Errorf("the abandoned LeaveRoom returned %v after a restart, expected ErrSuperseded", err)
		}
		if err := leaveRoom("2"); err != nil {
			t.Errorf("the LeaveRoom with the join's epoch returned %v", err)
		}
	})
}

func TestPendingJoinIgnoresOnlyTheLeaveThatItsProgramAbandoned(t *testing.T) {
	const admitted, refused = pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	for name, test := range map[string]struct {
		leaveQueries []string
		expected     pb.LeaveReason
	}{
		"abandoned":             {[]string{"client=c&epoch=0"}, admitted},
		"abandoned twice":       {[]string{"client=c&epoch=0", "client=c&epoch=0"}, admitted},
		"same epoch":            {[]string{"client=c&epoch=1"}, refused},
		"within the margin":     {[]string{"client=c&epoch=0&margin=1"}, refused},
		"other program":         {[]string{"client=d&epoch=0"}, refused},
		"no epoch":              {[]string{""}, refused},
		"after another removal": {[]string{"", "client=c&epoch=0", "client=c&epoch=0"}, refused},
	} {
		for _, isRestarted := range []bool{false, true} {
			runModeratedRoom(t, func(r moderatedRoom) {
				time.Sleep(2 * time.Second)
				for _, query := range test.leaveQueries {
					r.enterRoom("@bob:a")
					leave := must(writeepoch.ParseWrite("@bob:a", must(url.ParseQuery(query))))
					must(r.engine.LeaveRoom(writeepoch.WithWrite(context.Background(), leave), r.roomID, "@bob:a"))
					time.Sleep(100 * time.Millisecond)
				}
				if isRestarted {
					r.restart()
				}
				time.Sleep(10 * time.Second)
				device := &testDevice{server: r.testServer, userID: "@bob:a", roomID: r.roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
				rand.Read(device.publicKey)
				device.ageMs, device.writeEpoch = 12_000, &pb.WriteEpoch{ClientId: "c", Epoch: 1}
				device.connect(false)
				time.Sleep(time.Second)
				entries := must(r.engine.GetRoomView(context.Background(), r.roomID, "@owner:a", pb.RoomView_ROOM_VIEW_UNSPECIFIED)).Entries
				if reason := device.getView().endReason; reason != test.expected || (len(entries) == 1) != (reason == admitted) {
					t.Errorf("%s, isRestarted=%t: the call has %d entries and the join ended with %v, expected %v", name, isRestarted, len(entries), reason, test.expected)
				}
			})
		}
	}
}

func TestWriteRefusedForASuspensionStaysRefusedAfterARestart(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.setAccess("@owner:a", true)
		if _, err := r.engine.SetRoomName(newWriteContext("epoch=1&request=2"), r.roomID, "@owner:a", "name"); err == nil {
			t.Fatal("the write of a suspended user succeeded")
		}
		r.setAccess("@owner:a", false)
		r.restart()
		time.Sleep(10 * time.Second)
		r.expectRenameResult(t, r.roomID, "epoch=0&request=1", writeepoch.ErrSuperseded)
		r.expectRenameResult(t, r.roomID, "epoch=1&request=2", writeepoch.ErrDuplicate)
	})
}

func TestSuspendedUserGetsABoundedNumberOfRecords(t *testing.T) {
	const expectedRecordCount = 100
	runModeratedRoom(t, func(r moderatedRoom) {
		epoch := uint64(0)
		for range 2 {
			r.expectRenameResult(t, r.roomID, fmt.Sprintf("epoch=%d&request=executed%[1]d", epoch), nil)
			firstEpoch := epoch
			r.setAccess("@owner:a", true)
			for index := range 3 * expectedRecordCount {
				epoch++
				ctx := newWriteContext(fmt.Sprintf("epoch=%d&request=%[1]d", epoch))
				_, err := r.engine.SetRoomName(ctx, r.roomID, "@owner:a", "name")
				isRecorded := must(r.engine.options.Store.ReadWriteValue(writeepoch.GetEpoch(ctx).Digest)) == epoch
				if err == nil || apierror.IsFinal(err) != isRecorded || isRecorded != (index < expectedRecordCount) {
					t.Fatalf("write %d of the suspended user returned %v, and isRecorded is %t", index, err, isRecorded)
				}
			}
			r.expectRenameResult(t, r.roomID, fmt.Sprintf("epoch=%d&request=executed%[1]d", firstEpoch), writeepoch.ErrDuplicate)
			storedEpoch := newWriteContext(fmt.Sprint("epoch=", firstEpoch+expectedRecordCount))
			if _, err := r.engine.SetRoomName(storedEpoch, r.roomID, "@owner:a", "name"); !apierror.IsFinal(err) {
				t.Errorf("a write that needs no record returned %v, expected a final refusal", err)
			}
			r.setAccess("@owner:a", false)
		}
	})
}
