package core

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/inbound"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// forger signs one stream of events with a server's key, without that server's engine.
type forger struct {
	server      *testServer
	roomID      string
	incarnation event.Incarnation
	sequence    uint64
}

func (s *testServer) newForger(roomID string) *forger {
	return &forger{server: s, roomID: roomID, incarnation: NewIncarnation()}
}

func (g *forger) signEvent(body *pb.Event, parents ...event.ID) *event.Event {
	g.sequence++
	body.RoomId, body.Origin, body.Incarnation, body.Sequence = g.roomID, g.server.name, g.incarnation[:], g.sequence
	for _, parent := range parents {
		body.ControlParents = append(body.ControlParents, parent[:])
	}
	return must(event.Sign(body, g.server.key))
}

// signJoins returns the joins of count new users, all at the same parents.
func (g *forger) signJoins(count int, parents ...event.ID) (joins []*event.Event) {
	for range count {
		userID := g.server.getUserID(rand.Text())
		joins = append(joins, g.signEvent(event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""), parents...))
	}
	return joins
}

// largeRemovalSize is the size of the content of signLargeRemoval.
const largeRemovalSize = 8 * limits.MaxCallSize

func (g *forger) signLargeRemoval(parents ...event.ID) *event.Event {
	removal := &pb.Event_CallRemoval{CallRemoval: &pb.CallRemoval{MembershipPrefixes: make([]uint64, limits.MaxCallSize)}}
	return g.signEvent(&pb.Event{Sender: g.server.getUserID("u"), Content: removal}, parents...)
}

// inspectRoom waits for a load, and for the jobs that no test blocks.
func inspectRoom[Result any](s *testServer, roomID string, inspect func(*rooms.Room) Result) (result Result) {
	synctest.Wait()
	_ = s.engine.updateWhenIdle(context.Background(), controlLane, func() error {
		r, err := s.engine.rooms.FindRoom(roomID)
		if err == nil {
			result = inspect(r)
		}
		return err
	})
	return result
}

func (s *testServer) listHeads(roomID string) []event.ID {
	return inspectRoom(s, roomID, func(r *rooms.Room) []event.ID { return r.GetState().GetHeads() })
}

func (s *testServer) countMembers(roomID string) int {
	return inspectRoom(s, roomID, func(r *rooms.Room) int { return len(must(listMembers(r.GetState()))) })
}

func (s *testServer) createPrivateRoom() string {
	roomID, _, err := s.engine.CreateRoom(context.Background(), s.getUserID("owner"), "secret name", pb.JoinRule_JOIN_RULE_INVITE, 0)
	return must(roomID, err)
}

// muteServer stops the engine of a misbehaving server from taking part, and keeps its links up.
func (f *testFederation) muteServer(name string) {
	for other := range f.servers {
		if f.getLink(name, other) != nil {
			f.dropMessages(name, other)
			f.dropMessages(other, name)
		}
	}
}

// recordMessages returns a function that reports whether "from" has sent text to "to" since.
func (f *testFederation) recordMessages(from, to string) (hasSent func(text string) bool) {
	link, sent := f.getLink(from, to), new(bytes.Buffer)
	link.configure(func() { link.recording = sent })
	return func(text string) (isFound bool) {
		link.configure(func() { isFound = bytes.Contains(sent.Bytes(), []byte(text)) })
		return isFound
	}
}

func createMarks(origin string, count int) (marks []*pb.StreamMark) {
	for range count {
		marks = append(marks, stream.Watermark{Stream: event.Stream{Origin: origin, Incarnation: NewIncarnation(), Class: event.ClassCall}, Complete: 1, Applied: 1}.Encode())
	}
	return marks
}

func TestBanOfANonMemberDoesNotLetItsServerRead(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createPrivateRoom()
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@x:m", requests.ActionBan, ""))
		hasSent := f.recordMessages("a", "m")
		must(0, f.injectEvents("m", "a", roomID, f.servers["m"].newForger(roomID).signJoins(1, event.ID{})...))
		must(0, f.inject("m", "a", newSummaryMessage(roomID, &pb.RoomSummary{NeedsAnswer: true})))
		request := &pb.ParentRequest{EventIds: [][]byte{a.listHeads(roomID)[0][:]}}
		must(0, f.inject("m", "a", &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_ParentRequest{ParentRequest: request}}))
		time.Sleep(time.Second)
		if hasSent("secret name") {
			t.Error("a server that was never in the room was sent its control events")
		}
	})
}

func TestNonMemberStoresABoundedNumberOfEvents(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a, m := f.servers["a"], f.servers["m"]
		roomID := a.createPrivateRoom()
		heads, countBefore := a.listHeads(roomID), a.countEvents()
		for range 2 {
			nonMember := m.newForger(roomID)
			must(0, f.injectEvents("m", "a", roomID, nonMember.signJoins(replication.MaxNonMemberEventCount+1, heads...)...))
			nonMember.sequence = 0
			must(0, f.injectEvents("m", "a", roomID, nonMember.signJoins(1, heads...)...))
		}
		if count := a.countEvents() - countBefore; count != replication.MaxNonMemberEventCount {
			t.Errorf("%v events were stored, expected %d", count, replication.MaxNonMemberEventCount)
		}
	})
}

func TestFalseOfferLearnsNeitherTheRoomIDNorEvents(t *testing.T) {
	for _, knowsRoomID := range []bool{false, true} {
		runFederation(t, []string{"a", "b", "c", "m"}, func(f *testFederation) {
			roomID, _ := f.startCall([]string{"a", "b"})
			f.servers["a"].crash()
			f.muteServer("m")
			hasSent, slow := f.recordMessages("c", "m"), f.getLink("b", "c")
			slow.configure(func() { slow.extraDelay = 500 * time.Millisecond })
			f.servers["c"].join("entrant", roomID)
			time.Sleep(replication.AnnounceDelay + 2*tickInterval)
			hash := store.HashRoomID(roomID)
			offer := &pb.RoomOffer{RoomHash: hash[:], IsResident: true, Proof: replication.ComputeOfferProof("b", roomID)}
			if knowsRoomID {
				offer.Proof = replication.ComputeOfferProof("m", roomID)
			}
			must(0, f.inject("m", "c", &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Offer{Offer: offer}}))
			time.Sleep(4 * time.Second)
			if !slices.Contains(f.servers["b"].listUsers(roomID), "@entrant:c") {
				t.Error("the entry through the real replica failed")
			}
			// "phone" is the device ID, which only a call entry holds.
			if hasSent(roomID) != knowsRoomID || hasSent("phone") {
				t.Errorf("knowsRoomID is %t: was sent the room ID: %t, a call entry: %t", knowsRoomID, hasSent(roomID), hasSent("phone"))
			}
		})
	}
}

// The harness fails the test if an honest server refuses a message of another.
func TestExcessStreamsDoNotCloseLinksBetweenOtherServers(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		a, m := f.servers["a"], f.servers["m"]
		waiter := m.newForger(roomID)
		must(0, f.injectEvents("m", "a", roomID, waiter.signJoins(1, a.listHeads(roomID)...)...))
		for _, count := range []int{stream.MaxStreamsPerOrigin - 3, 1} {
			must(0, f.inject("m", "a", replication.NewEventsMessage(roomID, &pb.EventBatch{Checkpoint: createMarks("m", count)})))
		}
		parent := m.newForger(roomID).signJoins(1, a.listHeads(roomID)...)[0]
		must(0, f.injectEvents("m", "a", roomID, waiter.signJoins(1, parent.ID)[0], parent))
		if count := inspectRoom(a, roomID, func(r *rooms.Room) int { return len(r.FindOrigin("m").Streams) }); count != stream.MaxStreamsPerOrigin {
			t.Errorf("the origin has %d streams, expected %d", count, stream.MaxStreamsPerOrigin)
		}
		f.cut("a", "b")
		f.connect("a", "b")
		a.join("late", roomID)
		time.Sleep(3 * time.Second)
		f.expectRoster(roomID, []string{"b"}, "@late:a", "@u:a", "@u:b", "@u:m")
	})
}

func TestHeadsOfOneOriginAreBoundedAndHonestServersConverge(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		a, b := f.servers["a"], f.servers["b"]
		heads, countBefore := a.listHeads(roomID), a.countMembers(roomID)
		for _, target := range []*testServer{a, b} {
			flooder := f.servers["m"].newForger(roomID)
			must(0, f.injectEvents("m", target.name, roomID, flooder.signJoins(300, heads...)...))
			if count := target.countMembers(roomID) - countBefore; count != roomgraph.MaxOriginHeadCount {
				t.Errorf("%d concurrent events entered the graph of %s, expected %d", count, target.name, roomgraph.MaxOriginHeadCount)
			}
		}
		time.Sleep(5 * time.Second)
		f.expectSameGraph(roomID, abm[:2], countBefore+roomgraph.MaxOriginHeadCount)
		for _, user := range []string{"v", "w"} {
			for _, server := range []*testServer{a, b} {
				server.join(user, roomID)
				time.Sleep(time.Second)
			}
		}
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b", "@u:m", "@v:a", "@v:b", "@w:a", "@w:b")
		if !slices.Equal(a.listHeads(roomID), b.listHeads(roomID)) {
			t.Error("the honest servers have different heads")
		}
	})
}

// fillPendingQuota has server m use up its quota of waiting control events on the target.
func (f *testFederation) fillPendingQuota(target, roomID string) {
	filler := f.servers["m"].newForger(roomID)
	for range maxPendingSize/largeRemovalSize + 1 {
		must(0, f.injectEvents("m", target, roomID, filler.signLargeRemoval(event.ID{})))
	}
}

func TestModerationAppliesWhileItsParentIsWithheld(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		ctx, a, m := context.Background(), f.servers["a"], f.servers["m"]
		roomID, _ := f.startCall(abm)
		otherRoomID, _ := f.startCall(abm[1:])
		m.join("banned", roomID)
		m.join("removed", roomID)
		time.Sleep(time.Second)
		f.dropMessages("a", "m")
		f.dropMessages("b", "m")
		// Server b refuses the first event, so it cannot take the second, on which a builds.
		f.fillPendingQuota("b", otherRoomID)
		blocker := m.newForger(roomID)
		must(0, f.injectEvents("m", "a", roomID, append(blocker.signJoins(1, event.ID{}), blocker.signJoins(1, a.listHeads(roomID)...)...)...))
		unauthorised := event.NewMemberBody("@u:m", "@u:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
		must(0, f.injectEvents("m", "a", roomID, blocker.signEvent(unauthorised, event.ID{})))

		must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@banned:m", requests.ActionBan, ""))
		must(a.engine.RemoveFromCall(ctx, roomID, "@owner:a", "@removed:m", ""))
		// Less than parentFetchDelay, so no parent has been fetched yet.
		time.Sleep(2 * linkDelay)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b", "@u:m")
	})
}

func TestPendingQuotaSurvivesARestart(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "m"})
		f.fillPendingQuota("a", roomID)
		time.Sleep(time.Second)
		a := f.servers["a"]
		a.crash()
		a.start()
		if size := a.engine.graphs.GetPendingSize("m"); size < maxPendingSize {
			t.Errorf("%d bytes are charged, expected at least %d", size, maxPendingSize)
		}
	})
}

// slowClock adds step to each reading, as if the work between two readings took that long.
type slowClock struct {
	clock.Clock
	step, offset atomic.Int64
}

func (c *slowClock) Now() clock.Time {
	return c.Clock.Now().Add(time.Duration(c.offset.Add(c.step.Load())))
}

func (s *testServer) restartWithSlowClock() *slowClock {
	slow := &slowClock{Clock: s.federation.clock}
	s.crash()
	s.clock = slow
	s.start()
	time.Sleep(2 * limits.ResumeGrace)
	return slow
}

func TestLongCascadeOfWaitingEventsReleasesTheMutex(t *testing.T) {
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "m"})
		a, flooder := f.servers["a"], f.servers["m"].newForger(roomID)
		slow := a.restartWithSlowClock()
		f.muteServer("m")
		root := f.servers["m"].newForger(roomID).signJoins(1, a.listHeads(roomID)...)[0]
		const chainLength = 500
		countBefore := a.countMembers(roomID)
		for parent := root; flooder.sequence < chainLength; {
			parent = flooder.signJoins(1, parent.ID)[0]
			must(0, f.injectEvents("m", "a", roomID, parent))
		}
		slow.step.Store(int64(time.Millisecond))
		must(0, f.injectEvents("m", "a", roomID, root))
		if count := a.countMembers(roomID) - countBefore; count > int(a.tuning.MaxInlineTime/time.Millisecond) {
			t.Errorf("%d events of 1 ms each entered the graph at once, expected at most %v of them", count, a.tuning.MaxInlineTime)
		}
		time.Sleep(5 * time.Second)
		if count := a.countMembers(roomID) - countBefore; count != chainLength+1 {
			t.Errorf("%d events entered the graph, expected %d", count, chainLength+1)
		}
	})
}

func TestPeerWaitsForTheMutexTimeThatItUsed(t *testing.T) {
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "m"})
		slow := f.servers["a"].restartWithSlowClock()
		f.muteServer("m")
		const holdTime = 100 * time.Millisecond
		slow.step.Store(int64(holdTime))
		query := replication.EncodeFrame(&pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_RosterQuery{RosterQuery: 1}})
		flood, startedAt := bytes.Repeat(query, int(2*inbound.LoopTimeBurst/holdTime)), time.Now()
		must(0, f.servers["a"].engine.handleFrame(f.getLink("a", "m"), federation.LaneEvents, flood, clock.Dating{}))
		if elapsed := time.Since(startedAt); elapsed < inbound.LoopTimeBurst {
			t.Errorf("the peer waited %v, expected at least %v", elapsed, inbound.LoopTimeBurst)
		}
	})
}

func TestLargeEventsAreChargedByTheirSize(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "m"})
		f.fillPendingQuota("a", roomID)
		tokens := inspectRoom(f.servers["a"], roomID, func(r *rooms.Room) float64 { return f.servers["a"].engine.peers["m"].quota.GetRemainingWork() })
		if charged := inbound.WorkBurst - tokens; charged < float64(maxPendingSize/inbound.BytesPerWorkUnit) {
			t.Errorf("%d bytes cost %v units, expected at least %d", maxPendingSize, charged, maxPendingSize/inbound.BytesPerWorkUnit)
		}
	})
}

func TestFrameWithTooManyFieldsIsRefusedBeforeDecoding(t *testing.T) {
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		for fieldCount, isRefused := range map[int]bool{inbound.MaxFrameFieldCount: false, inbound.MaxFrameFieldCount + 1: true} {
			marks := slices.Repeat([]*pb.StreamMark{{}}, fieldCount-2)
			err := f.inject("m", "a", newSummaryMessage("", &pb.RoomSummary{Marks: marks}))
			if strings.Contains(fmt.Sprint(err), "fields") != isRefused {
				t.Errorf("%d fields gave the error %v", fieldCount, err)
			}
		}
	})
}

func TestNonMembersSummaryRenewsNobody(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm[:2])
		f.cut("a", "b")
		forwarded := &pb.ForwardedRenewal{}
		summary := &pb.RoomSummary{Marks: createMarks("invented", 100), NeedsAnswer: true, ForwardedRenewals: []*pb.ForwardedRenewal{forwarded}}
		for range 39 {
			time.Sleep(time.Second)
			b := f.servers["b"]
			forwarded.SignedRenewal = roster.SignRenewal("b", b.engine.options.Incarnation, f.clock.Now().Sub(b.engine.options.StartedAt), b.key)
			forwarded.ConfirmedAtUs = int64(f.clock.Now())
			must(0, f.inject("m", "a", newSummaryMessage(roomID, summary)))
		}
		f.expectRoster(roomID, abm[:1], "@u:a")
	})
}

func TestPaddingOfAnEntryIsNotKeptInMemory(t *testing.T) {
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "m"})
		body := newEntryEvent("@u:m")
		body.GetCallEntry().ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 7000)))
		padded := f.servers["m"].signNext(roomID, body)
		must(0, f.injectEvents("m", "a", roomID, padded))
		content := inspectRoom(f.servers["a"], roomID, func(r *rooms.Room) *pb.CallEntry { return r.FindOrigin("m").Entries.Find(padded.MembershipID).Content })
		if size := len(content.ProtoReflect().GetUnknown()); size != 0 {
			t.Errorf("the entry keeps %d bytes of unknown fields", size)
		}
	})
}

func TestLeavesWithoutAJoinAreLimitedForEachUser(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:1])
		a, device := f.servers["a"], devices[0]
		sendLeave := func(sender *testDevice) error {
			leave := &pb.Leave{RoomId: roomID, PublicKey: []byte(rand.Text() + rand.Text())[:event.PublicKeySize]}
			return sender.request(&pb.ClientMessage{RequestId: 9, Body: &pb.ClientMessage_Leave{Leave: leave}})
		}
		other := a.join("other", roomID)
		for range call.MaxUnjoinedLeaveCount {
			must(0, sendLeave(device))
		}
		if err := sendLeave(device); err == nil || apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_RATE_LIMITED {
			t.Errorf("the leave above the limit gave %v, expected RATE_LIMITED", err)
		}
		must(0, sendLeave(other))
		device.leave()
		time.Sleep(rooms.IdleTimeout)
		f.expectRoster(roomID, abc[:1], "@other:a")
		must(0, sendLeave(device))
	})
}

func TestKeepAliveDoesNotQueueBehindEveryRequest(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		_, devices := f.startCall(abc[:1])
		const requestCount = 200
		var finishedCount atomic.Int32
		var requests sync.WaitGroup
		started, input := make(chan struct{}, requestCount), make([]byte, 4<<20)
		for range requestCount {
			requests.Go(func() {
				must(0, f.servers["a"].engine.await(context.Background(), func() error {
					started <- struct{}{}
					sha256.Sum256(input) // As much work as the roster of a large call.
					finishedCount.Add(1)
					return nil
				}))
			})
		}
		for range 10 {
			<-started
		}
		countBefore := finishedCount.Load()
		devices[0].send(&pb.ClientMessage{Body: &pb.ClientMessage_KeepAlive{KeepAlive: &pb.KeepAlive{}}})
		if count := finishedCount.Load() - countBefore; count > requestCount/2 {
			t.Errorf("the keep-alive waited for %d of %d requests", count, requestCount)
		}
		requests.Wait()
	})
}

func TestWithheldParentsAreFetchedFromTheServerThatBuiltOnThem(t *testing.T) {
	slow.SkipIfShort(t)
	for name, withhold := range map[string]func(f *testFederation, roomID, otherRoomID string, blocker *forger){
		"full quota": func(f *testFederation, roomID, otherRoomID string, blocker *forger) {
			f.fillPendingQuota("b", otherRoomID)
			must(0, f.injectEvents("m", "a", roomID, blocker.signJoins(1, event.ID{})...))
		},
		"full streams": func(f *testFederation, roomID, _ string, _ *forger) {
			must(0, f.inject("m", "b", replication.NewEventsMessage(roomID, &pb.EventBatch{Checkpoint: createMarks("m", stream.MaxStreamsPerOrigin-2)})))
		},
		"other events under the same numbers": func(f *testFederation, roomID, otherRoomID string, blocker *forger) {
			f.fillPendingQuota("a", otherRoomID)
			twin := *blocker
			must(0, f.injectEvents("m", "b", roomID, twin.signJoins(200, event.ID{})...))
		},
	} {
		runFederation(t, abm, func(f *testFederation) {
			roomID, _ := f.startCall(abm)
			otherRoomID, _ := f.startCall([]string{"m"})
			f.servers["a"].join("u", otherRoomID)
			f.servers["b"].join("u", otherRoomID)
			time.Sleep(5 * time.Second)
			f.dropMessages("a", "m")
			f.dropMessages("b", "m")
			a, blocker := f.servers["a"], f.servers["m"].newForger(roomID)
			withhold(f, roomID, otherRoomID, blocker)
			for range 100 {
				must(0, f.injectEvents("m", "a", roomID, blocker.signJoins(1, a.listHeads(roomID)...)...))
			}
			a.join("late", roomID)
			time.Sleep(3 * time.Second)
			if userIDs := f.servers["b"].listUsers(roomID); !slices.Contains(userIDs, "@late:a") {
				t.Errorf("%s: the roster on b is %v, expected it to have @late:a", name, userIDs)
			}
			// The events that filled a quota are replicated once. After that the link must go quiet.
			time.Sleep(15 * time.Second)
			link := f.getLink("a", "b")
			link.configure(func() { link.sentSize = 0 })
			time.Sleep(10 * time.Second)
			link.configure(func() {
				if link.sentSize > 1<<20 {
					t.Errorf("%s: a sent b a further %d bytes in 10 s", name, link.sentSize)
				}
			})
		})
	}
}
