package core

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func listMembers(graph *roomgraph.Graph) (_ []*pb.RoomMember, err error) {
	var list roomgraph.MemberList
	for isComplete := false; !isComplete && err == nil; {
		isComplete, err = graph.ReadMemberPage(&list)
	}
	return list.SortMembers(), err
}

// callbackContext calls onDone whenever a request begins to wait, which it does outside the event loop.
type callbackContext struct {
	context.Context
	onDone func()
}

func (c callbackContext) Done() <-chan struct{} {
	c.onDone()
	return nil
}

func TestGetRoomReleasesTheMutexBetweenPagesAndSurvivesARebuild(t *testing.T) {
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall([]string{"a", "m"})
		f.muteServer("m")
		must(0, f.injectEvents("m", "a", roomID, f.servers["m"].newForger(roomID).signChain(2*roomgraph.MemberPageLength, a.listHeads(roomID)...)...))
		time.Sleep(time.Second)
		waitCount := 0
		ctx := callbackContext{context.Background(), func() {
			if waitCount++; waitCount == 1 {
				a.rebuildGraph(roomID)
			}
		}}
		actual := must(a.engine.GetRoom(ctx, roomID, "@owner:a")).Members
		expected := inspectRoom(a, roomID, func(r *rooms.Room) []*pb.RoomMember { return must(listMembers(r.GetState())) })
		if !slices.EqualFunc(actual, expected, func(first, second *pb.RoomMember) bool { return first.UserId == second.UserId }) || waitCount != 4 {
			t.Errorf("%d members were listed in %d pages, expected %d in 1 page before the rebuild and 3 after it", len(actual), waitCount, len(expected))
		}
	})
}

func TestGetRoomFailsIfAccessEndsBetweenPages(t *testing.T) {
	for name, endAccess := range map[string]func(*testServer, string){
		"ban": func(a *testServer, roomID string) {
			must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@u:a", requests.ActionBan, ""))
		},
		"unattached ban": func(a *testServer, roomID string) {
			must(0, a.federation.injectEvents("m", "a", roomID, a.federation.signUnattachable(roomID, newBan("@u:m", "@u:a"))))
		},
		"suspension": func(a *testServer, _ string) {
			must(a.engine.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: "@u:a", IsDenied: true}))
		},
	} {
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			a := f.servers["a"]
			roomID, _ := f.startCall([]string{"a", "m"})
			f.muteServer("m")
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", 50))
			must(0, f.injectEvents("m", "a", roomID, f.servers["m"].newForger(roomID).signChain(roomgraph.MemberPageLength, a.listHeads(roomID)...)...))
			time.Sleep(time.Second)
			ctx := callbackContext{context.Background(), sync.OnceFunc(func() { endAccess(a, roomID) })}
			if response, err := a.engine.GetRoom(ctx, roomID, "@u:a"); response != nil || apierror.Encode(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
				t.Errorf("%s: GetRoom returned %d members and the error %v, expected FORBIDDEN", name, len(response.GetMembers()), err)
			}
		})
	}
}

func TestOnlyModeratorsReadOtherUsersHistory(t *testing.T) {
	runFederation(t, []string{"a", "b"}, func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		earlier := a.join("earlier", roomID)
		time.Sleep(time.Second)
		must(a.engine.RemoveFromCall(context.Background(), roomID, "@owner:a", earlier.userID, ""))
		b.join("newcomer", roomID)
		time.Sleep(5 * time.Second)
		listSubjects := func() (userIDs []string) {
			for request := (&pb.ListEventsRequest{RoomId: roomID, PageSize: 2}); ; {
				page := must(b.engine.ListEvents(context.Background(), "@newcomer:b", request))
				for _, listed := range page.Events {
					if body := listed.Event; listed.MembershipId != nil || body.GetMember() != nil || body.GetCallRemoval() != nil {
						userIDs = append(userIDs, body.Sender)
					}
				}
				if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
					slices.Sort(userIDs)
					return userIDs
				}
			}
		}
		own := []string{"@newcomer:b", "@newcomer:b"}
		all := slices.Concat([]string{"@earlier:a", "@earlier:a", "@earlier:a"}, own, []string{"@owner:a", "@owner:a"})
		for _, step := range []struct {
			level    int64
			expected []string
		}{{49, own}, {50, all}, {0, own}} {
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@newcomer:b", step.level))
			time.Sleep(time.Second)
			if actual := listSubjects(); !slices.Equal(actual, step.expected) {
				t.Errorf("level %d reads the events of %v, expected %v", step.level, actual, step.expected)
			}
		}
	})
}

func TestOnlyModeratorsReadTheUsersWhoWereInTheCall(t *testing.T) {
	runFederation(t, []string{"a", "b"}, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		roomID := a.createRoom()
		earlier, leaver := a.join("earlier", roomID), a.join("leaver", roomID)
		a.join("present", roomID)
		time.Sleep(time.Second)
		earlier.leave()
		must(a.engine.ChangeMember(ctx, roomID, leaver.userID, leaver.userID, requests.ActionLeave, ""))
		must(b.engine.JoinRoom(ctx, roomID, "@newcomer:b"))
		time.Sleep(time.Second)
		for level, expected := range map[int64][]string{
			49: {"@newcomer:b", "@present:a"},
			50: {"@earlier:a", "@leaver:a", "@newcomer:b", "@owner:a", "@present:a"},
		} {
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@newcomer:b", level))
			time.Sleep(time.Second)
			var actual []string
			response := must(b.engine.GetRoomView(ctx, roomID, "@newcomer:b", pb.RoomView_ROOM_VIEW_UNSPECIFIED))
			for _, member := range response.Members {
				actual = append(actual, member.UserId)
			}
			if !slices.Equal(actual, expected) || response.IsRestricted != (level < 50) {
				t.Errorf("level %d reads the members %v with is_restricted %t, expected %v", level, actual, response.IsRestricted, expected)
			}
		}
	})
}

func TestRestrictedPageTokensRevealNoEvent(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		a.join("carol", roomID).leave()
		time.Sleep(time.Second)
		history := a.listHistory(roomID)
		listPage := func(userID string, token []byte) (*pb.ListEventsResponse, error) {
			return a.engine.ListEvents(context.Background(), userID, &pb.ListEventsRequest{RoomId: roomID, PageSize: 1, PageToken: token})
		}
		pageCount := 1
		for token := must(listPage("@u:a", nil)).NextPageToken; len(token) > 0; token = must(listPage("@u:a", token)).NextPageToken {
			pageCount++
			must(listPage("@owner:a", token)) // The reader may be promoted between two pages.
			for _, stored := range history {
				if bytes.Contains(token, stored.ID[:len(event.ID{})/4]) {
					t.Fatalf("the token %x has a part of the event ID %v", token, stored.ID)
				}
			}
		}
		// The number of pages shows nothing about the hidden events either.
		readableCount := len(must(a.engine.ListEvents(context.Background(), "@u:a", &pb.ListEventsRequest{RoomId: roomID})).Events)
		if pageCount != readableCount || readableCount >= len(history) {
			t.Errorf("the member got %d pages, expected %d of the room's %d events", pageCount, readableCount, len(history))
		}
		if _, err := listPage("@u:a", must(listPage("@owner:a", nil)).NextPageToken); err == nil {
			t.Error("a member's page_token may be a position in the store, expected a refusal")
		}
	})
}

func TestPageTokenThatDoesNotDecryptIsRefusedForAModerator(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		request := &pb.ListEventsRequest{RoomId: r.roomID, PageSize: 1}
		request.PageToken = must(r.engine.ListEvents(context.Background(), "@member:a", request)).NextPageToken
		must(r.setLevel("@owner:a", "@member:a", 50))
		request.PageToken[len(request.PageToken)-1]++ // The tag fails, as it does under another signing key.
		_, err := r.engine.ListEvents(context.Background(), "@member:a", request)
		expectRefusalCode(t, "the second page", err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	})
}

func TestMalformedPageTokenIsRefused(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		ctx, request := context.Background(), &pb.ListEventsRequest{RoomId: r.roomID, PageSize: 1}
		valid := must(r.engine.ListRoomEvents(ctx, request)).NextPageToken
		request.PageToken = must(r.engine.ListEvents(ctx, "@member:a", request)).NextPageToken
		_, err := r.engine.ListRoomEvents(ctx, request)
		expectRefusalCode(t, "ListRoomEvents with a member's token", err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
		for name, token := range map[string][]byte{
			"a truncated token": valid[:len(valid)-1],
			"an extended token": append(bytes.Clone(valid), 0),
			"an unknown class":  append([]byte{2}, valid[1:]...),
			"text":              []byte("next"),
		} {
			request.PageToken = token
			_, err = r.engine.ListRoomEvents(ctx, request)
			expectRefusalCode(t, "ListRoomEvents with "+name, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
			_, err = r.engine.ListEvents(ctx, "@owner:a", request)
			expectRefusalCode(t, "ListEvents with "+name, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
		}
		request.PageToken = valid
		must(r.engine.ListRoomEvents(ctx, request))
	})
}

func TestStatusCountsTheLoadedRoomsThatHaveMembers(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		expectCallCount := func(step string, expected int) {
			time.Sleep(time.Second)
			if actual := a.engine.GetStatus().CallCount; actual != expected {
				f.t.Errorf("%s: the call count is %d, expected %d", step, actual, expected)
			}
		}
		first, second := a.createRoom(), a.createRoom()
		expectCallCount("without members", 0)
		a.join("u0", first)
		a.join("u1", first).leave()
		last := a.join("u2", second)
		expectCallCount("after the joins", 2)
		last.leave()
		expectCallCount("after the last leave of a room", 1)
		time.Sleep(2 * rooms.IdleTimeout)
		expectCallCount("after the idle timeout", 1)
		a.join("u2", second)
		expectCallCount("after a join of the idle room", 2)
	})
}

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
