package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// The watched server finalises a batch with a join, and releases it long after the member has left.
func TestWatchAddsNoDepartedMemberAfterASlowCommit(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverA, "a")
		f.join(serverB, "b").hangUp()
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(f.Context(), 4*limits.RosterFreshness)
		defer cancel()
		endpoint := f.GetEndpoint(serverA)
		admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: endpoint.AdminToken}, endpoint.URL)
		stream, err := admin.WatchRosters(ctx, &pb.WatchRostersRequest{})
		f.requireNoError(err)
		defer stream.Close()
		if !stream.Receive() {
			f.Fatal(stream.Err())
		}

		f.Servers[serverA].SetSyncDelay(2 * limits.RosterFreshness)
		f.join(serverB, "b").hangUp()
		leftAt := time.Now()
		f.Servers[serverA].SetSyncDelay(0)
		for stream.Receive() {
			for _, change := range stream.Msg().Changes {
				if delay := time.Since(leftAt); change.DeviceId == "b" && change.LeaveReason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && delay > limits.RosterFreshness {
					f.Fatalf("the stream added a member %v after its leave", delay)
				}
			}
		}
		if refusal := getRefusal(stream.Err()); refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			f.Errorf("the stream ended with %v, expected UNAVAILABLE", stream.Err())
		}
	})
}

// The watched server reads the first response, and releases it long after a member has left.
func TestFirstWatchResponseHasNoDepartedMemberAfterASlowCommit(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverA, "a")
		leaver := f.join(serverB, "leaver")
		time.Sleep(2 * time.Second)
		f.Servers[serverA].SetSyncDelay(2 * limits.RosterFreshness)
		f.join(serverB, "b")
		defer time.AfterFunc(time.Second, func() { leaver.hangUp(); f.Servers[serverA].SetSyncDelay(0) }).Stop()
		endpoint := f.GetEndpoint(serverA)
		admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: endpoint.AdminToken}, endpoint.URL)
		startedAt := time.Now()
		stream, err := admin.WatchRosters(f.Context(), &pb.WatchRostersRequest{})
		f.requireNoError(err)
		defer stream.Close()
		if stream.Receive() {
			f.Errorf("the stream began after %v with %d members, expected UNAVAILABLE", time.Since(startedAt), len(stream.Msg().Changes))
		} else if refusal := getRefusal(stream.Err()); refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			f.Errorf("the stream ended with %v, expected UNAVAILABLE", stream.Err())
		}
	})
}

// eventBackend keeps its cursor and its events across its own restarts.
type eventBackend struct {
	fixture  *fixture
	server   int
	services *client.Services

	mutex            sync.Mutex // guards the fields below
	request          *pb.WatchEventsRequest
	events           []*pb.WatchedEvent
	hasDeletedEvents bool
	// err is the final error of the last readFor.
	err error
}

// newEventBackend returns a backend that has a cursor.
func (f *fixture) newEventBackend(server int, roomIDs ...string) *eventBackend {
	endpoint := f.GetEndpoint(server)
	services, err := client.NewServices(client.Options{
		ServerURL: endpoint.URL, FallbackURLs: endpoint.OtherURLs, Dial: f.Servers[server].dialAPI,
		Token: client.NewStaticToken(auth.DeriveToken(f.Servers[server].identity.Secrets, auth.ScopeEvents)),
	})
	f.requireNoError(err)
	f.Cleanup(services.Close)
	b := &eventBackend{fixture: f, server: server, services: services, request: &pb.WatchEventsRequest{RoomIds: roomIDs}}
	f.requireNoError(b.readFor(time.Second))
	return b
}

// readFor runs the backend for duration. It does nothing while another call runs.
func (b *eventBackend) readFor(duration time.Duration) error {
	if !b.mutex.TryLock() { // A blocked Lock would stop the bubble's clock.
		return nil
	}
	defer b.mutex.Unlock()
	ctx, cancel := context.WithCancel(b.fixture.Context())
	defer time.AfterFunc(duration, cancel).Stop()
	defer cancel()
	b.err = nil
	for response, err := range b.services.WatchEvents(ctx, b.request) {
		if b.err = err; err == nil {
			b.events, b.request.Cursor = append(b.events, response.Events...), response.Cursor
			b.hasDeletedEvents = b.hasDeletedEvents || response.HasDeletedEvents
		}
	}
	return b.err
}

// verifyHistory checks that the backend has each event in its server's history of the fixture's room once, except those in earlier.
func (b *eventBackend) verifyHistory(earlier []*pb.HistoryEvent) error {
	history, err := b.fixture.readHistory(b.server)
	if err != nil {
		return err
	}
	counts := map[string]int{}
	for _, listed := range earlier {
		counts[string(listed.EventId)]++
	}
	for _, watched := range b.events {
		if watched.RoomId == b.fixture.roomID {
			counts[string(watched.EventId)]++
		}
	}
	for _, listed := range history {
		if count := counts[string(listed.EventId)]; count != 1 && listed.Event.GetCallGrant() == nil {
			return fmt.Errorf("the backend of server %d has got this event %d times: %v", b.server, count, listed.Event)
		}
		delete(counts, string(listed.EventId))
	}
	if len(counts) > 0 {
		return fmt.Errorf("the backend of server %d has %d events that its server lacks", b.server, len(counts))
	}
	return nil
}

func TestBackendThatWasDownMissesNoEvent(t *testing.T) {
	simulate(t, Options{ServerCount: 2, NodeCounts: []int{3}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		f.createRoom()
		earlier, backend, filtered := f.listEvents(serverA, creatorName), f.newEventBackend(serverA), f.newEventBackend(serverA, "!"+strings.Repeat("A", 43)+":other.test")
		f.join(serverB, "b").hangUp()
		f.restartLeader(serverA)
		member := f.join(serverB, "member")
		f.setLevel(member, 10)
		f.setSetting("invite_level", "10")
		f.isolateServer(serverB)
		f.churnDevices(serverB, 300) // They arrive as a checkpoint and its history.
		f.Network.HealAll()
		var reader sync.WaitGroup
		reader.Go(func() { f.requireNoError(backend.readFor(40 * time.Second)) })
		time.Sleep(limits.ConvergenceTimeout)
		f.restartLeader(serverA)
		f.requireNoError(f.banFromLobby(serverB, "member"))
		f.endCall()
		reader.Wait()
		f.requireNoError(backend.verifyHistory(earlier))
		if index := slices.IndexFunc(backend.events, (*pb.WatchedEvent).GetIsOverridden); index >= 0 {
			f.Errorf("an event without a conflict is overridden: %v", backend.events[index])
		}
		if err := filtered.readFor(time.Second); err != nil || len(filtered.events) > 0 || filtered.request.Cursor != backend.request.Cursor {
			f.Errorf("the backend of another room has %d events, the cursor %s and the error %v", len(filtered.events), filtered.request.Cursor, err)
		}
	})
}

func TestBackendLearnsThatALateEventWasRevoked(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		deputy := f.join(serverB, "deputy")
		f.setLevel(deputy, moderatorLevel)
		backend := f.newEventBackend(serverA)
		f.cutServer(serverB)
		_, err := f.newRoomClient(serverB, "deputy").SetRoomName(f.Context(), &pb.SetRoomNameRequest{RoomId: f.roomID, Name: "Revoked"})
		f.requireNoError(err)
		f.setLevel(deputy, 0)
		f.Network.HealAll()
		f.requireNoError(backend.readFor(limits.ConvergenceTimeout))
		index := slices.IndexFunc(backend.events, (*pb.WatchedEvent).GetIsOverridden)
		if index < 0 || backend.events[index].Event.GetName() == nil {
			f.Errorf("the backend has %v, expected an overridden name", backend.events)
		}
	})
}

func TestCursorBeforeAnErasedEventIsRefused(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		backend, current := f.newEventBackend(serverA), f.newEventBackend(serverA)
		for _, user := range []string{"first", "erased", "last"} {
			f.join(serverA, user).hangUp()
		}
		f.requireNoError(current.readFor(time.Second))
		_, err := f.newOperatorClient(serverA).EraseUser(f.Context(), &pb.EraseUserRequest{UserId: f.formatUserID(serverA, "erased")})
		f.requireNoError(err)
		for range 2 { // During the erasure, and after it.
			f.expectNamedRefusal(backend.readFor(time.Second), pb.ErrorCode_ERROR_CODE_NOT_FOUND, "an erasure has deleted")
			time.Sleep(limits.ConvergenceTimeout)
		}
		f.requireNoError(current.readFor(time.Second))
		backend.request.AcceptsDeletions = true
		f.requireNoError(backend.readFor(time.Second))
		var senders []string
		for _, watched := range backend.events {
			if len(watched.MembershipId) > 0 {
				senders = append(senders, watched.Event.Sender)
			}
		}
		first, last := f.formatUserID(serverA, "first"), f.formatUserID(serverA, "last")
		if !slices.Equal(senders, []string{first, first, last, last}) || !backend.hasDeletedEvents {
			f.Errorf("the backend has call events of %v, and has_deleted_events is %v", senders, backend.hasDeletedEvents)
		}
	})
}

func TestCursorBeyondARestoreIsRefused(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverB, "b")
		time.Sleep(time.Second)
		earlier, behind, ahead := f.listEvents(serverA, creatorName), f.newEventBackend(serverA), f.newEventBackend(serverA)
		f.restartServer(serverA, func(s *Server) error { return s.CopyData(0) })
		f.join(serverA, "a").hangUp()
		f.join(serverC, "c").hangUp()
		f.requireNoError(ahead.readFor(time.Second))
		f.restartServer(serverA, restoreFirstCopy)
		f.join(serverA, "later").hangUp() // The index passes the cursor's number again.
		time.Sleep(limits.ConvergenceTimeout)
		f.expectNamedRefusal(ahead.readFor(time.Second), pb.ErrorCode_ERROR_CODE_NOT_FOUND, "restored")
		f.requireNoError(behind.readFor(time.Second))
		f.requireNoError(behind.verifyHistory(earlier))

		f.restartServer(serverA, (*Server).WipeData)
		f.expectNamedRefusal(behind.readFor(time.Minute), pb.ErrorCode_ERROR_CODE_NOT_FOUND, "restored")
		behind.request.Cursor = "12"
		f.expectNamedRefusal(behind.readFor(time.Minute), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "cursor")
	})
}

// A12: the copy's index ends before the stay, and nobody can return that stay's events.
func TestRestoreHidesNoErasedEventFromTheStream(t *testing.T) {
	t.Parallel()
	for name, home := range map[string]int{"own user": serverA, "remote user": serverB} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "b")
				time.Sleep(time.Second)
				backend := f.newEventBackend(serverA)
				f.restartServer(serverA, func(s *Server) error { return s.CopyData(0) })
				f.join(home, "erased").hangUp()
				f.join(serverA, "kept").hangUp()
				_, err := f.newOperatorClient(home).EraseUser(f.Context(), &pb.EraseUserRequest{UserId: f.formatUserID(home, "erased")})
				f.requireNoError(err)
				time.Sleep(time.Minute)
				f.restartServer(serverA, restoreFirstCopy)
				time.Sleep(limits.ConvergenceTimeout)
				f.expectNamedRefusal(backend.readFor(time.Second), pb.ErrorCode_ERROR_CODE_NOT_FOUND, "an erasure has deleted")
				backend.request.AcceptsDeletions = true
				f.requireNoError(backend.readFor(time.Second))
				isKept := func(watched *pb.WatchedEvent) bool { return watched.Event.Sender == f.formatUserID(serverA, "kept") }
				if !backend.hasDeletedEvents || !slices.ContainsFunc(backend.events, isKept) {
					f.Errorf("the backend has %v, and has_deleted_events is %t", backend.events, backend.hasDeletedEvents)
				}
				backend.request.AcceptsDeletions = false
				f.restartServer(serverA, nil)
				f.requireNoError(backend.readFor(limits.ConvergenceTimeout))
			})
		})
	}
}

func TestEventsTokenOpensOnlyWatchEvents(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		backend := f.newEventBackend(serverA)
		_, err := backend.services.Admin.ListRooms(f.Context(), &pb.ListRoomsRequest{})
		f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "admin token")
		for _, token := range []string{auth.DeriveToken(f.Servers[serverA].identity.Secrets, auth.ScopeRoster), f.issueToken(serverA, creatorName)} {
			backend.services = f.newServerServices(serverA, token)
			f.expectNamedRefusal(backend.readFor(time.Second), pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "events token")
		}
	})
}

func TestWatchEndsWhileAHungDiskHoldsALeaveBack(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.join(serverA, "local")
		leaver := f.join(serverB, "leaver")
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(f.Context(), limits.LinkTimeout+2*limits.WatchKeepAliveInterval)
		defer cancel()
		stream, err := f.newOperatorClient(serverA).WatchRosters(ctx, &pb.WatchRostersRequest{})
		f.requireNoError(err)
		defer stream.Close()
		if !stream.Receive() || len(stream.Msg().Changes) != 2 {
			f.Fatalf("the first response is %v with the error %v, expected 2 members", stream.Msg(), stream.Err())
		}
		const hangDuration = 30 * time.Second
		f.Servers[serverA].SetSyncDelay(hangDuration)
		go func() { _, _ = leaver.waitJoined().Leave(f.Context()) }() // Its receipt waits for the hung mirror.
		for stream.Receive() {
			if len(stream.Msg().Changes) > 0 {
				f.Errorf("the hung server sent %v", stream.Msg())
			}
		}
		if connect.CodeOf(stream.Err()) != connect.CodeUnavailable {
			f.Errorf("the stream ended with %v, expected UNAVAILABLE", stream.Err())
		}
		f.Servers[serverA].SetSyncDelay(0)
		time.Sleep(hangDuration)
	})
}
