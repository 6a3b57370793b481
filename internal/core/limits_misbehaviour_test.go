package core

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/inbound"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

var abm = []string{"a", "b", "m"}

// inject hands a message to the server "to" as if "from" had sent it.
func (f *testFederation) inject(from, to string, message *pb.ReplicationMessage) error {
	now := f.clock.Now()
	return f.servers[to].engine.handleFrame(f.getLink(to, from), federation.LaneEvents, replication.EncodeFrame(message), clock.Dating{WrittenAt: now, PeerSentAt: now})
}

func (f *testFederation) injectEvents(from, to, roomID string, events ...*event.Event) error {
	return f.inject(from, to, replication.NewEventsMessage(roomID, &pb.EventBatch{Events: listSigned(events)}))
}

// signNext returns the server's next event, which the server itself does not store.
func (s *testServer) signNext(roomID string, body *pb.Event) (signed *event.Event) {
	_ = s.engine.stage(func() error {
		signed = must(s.engine.rooms.SignEvent(must(s.engine.rooms.FindRoom(roomID)), body))
		return nil
	})
	return signed
}

func signModifiedCopy(original *event.Event, key ed25519.PrivateKey, change func(*pb.Event)) *event.Event {
	body := proto.CloneOf(original.Body)
	change(body)
	return must(event.Sign(body, key))
}

func newEntryEvent(userID string) *pb.Event {
	entry := &pb.CallEntry{
		DeviceId: rand.Text(), PublicKey: make([]byte, 32), IdentityKey: make([]byte, 32), IdentitySignature: make([]byte, 64),
		LeaseDelayMs: uint32(limits.LeaseDelay.Milliseconds()), TtlMs: uint32(limits.EntryTTL.Milliseconds()),
	}
	rand.Read(entry.PublicKey)
	return &pb.Event{Sender: userID, Content: &pb.Event_CallEntry{CallEntry: entry}}
}

func (s *testServer) listHistory(roomID string) []*event.Event {
	events, _, err := s.engine.options.Store.ListEvents(store.HashRoomID(roomID), nil, 1<<20, 1<<30)
	return must(events, err)
}

func TestForgedEventsAreRefusedWithTheirCause(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, devices := f.startCall(abm)
		m := f.servers["m"]
		genuine := m.signNext(roomID, newEntryEvent("@u:m"))
		foreignSender := proto.CloneOf(genuine.Body)
		foreignSender.Sender = "@u:b"
		for cause, forged := range map[string]*pb.SignedEvent{
			"bad event signature":   {Body: genuine.Signed.Body, Signature: make([]byte, ed25519.SignatureSize)},
			"has no key":            signModifiedCopy(genuine, m.key, func(body *pb.Event) { body.Origin, body.Sender = "b", "@u:b" }).Signed,
			"is not a user of":      {Body: wire.Encode(foreignSender), Signature: genuine.Signed.Signature},
			"belongs to room":       signModifiedCopy(genuine, m.key, func(body *pb.Event) { body.RoomId = m.createRoom() }).Signed,
			"limit is":              {Body: make([]byte, limits.MaxEventSize+1)},
			"malformed event: prot": {Body: []byte{0xff}},
		} {
			err := f.inject("m", "a", replication.NewEventsMessage(roomID, &pb.EventBatch{Events: []*pb.SignedEvent{forged}}))
			if err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("error is %v, expected one naming %q", err, cause)
			}
		}
		checkpoint := &pb.EventBatch{Checkpoint: []*pb.StreamMark{{Origin: "b", Incarnation: make([]byte, 16), IsCallStream: true, Sequence: 9}}}
		if err := f.inject("m", "a", replication.NewEventsMessage(roomID, checkpoint)); err == nil {
			t.Error("a checkpoint for another server's entries was accepted")
		}
		time.Sleep(time.Second)
		f.expectRoster(roomID, abm, "@u:a", "@u:b", "@u:m")
		f.expectSameView(devices...)
	})
}

func TestReplayedEventsReviveNobody(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, devices := f.startCall(abm)
		devices[1].leave()
		time.Sleep(time.Second)
		for _, replayed := range f.servers["m"].listHistory(roomID) {
			if replayed.Body.GetCallLeave() == nil {
				must(0, f.injectEvents("m", "a", roomID, replayed))
			}
		}
		time.Sleep(3 * time.Second)
		f.expectRoster(roomID, abm, "@u:a", "@u:m")
	})
}

func TestTwoEventsUnderOneNumberDoNotSplitTheRoster(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, devices := f.startCall(abm)
		m := f.servers["m"]
		for _, name := range abm[:2] {
			must(0, f.injectEvents("m", name, roomID, m.signNext(roomID, newEntryEvent("@u:m"))))
			userID := "@only-" + name + ":m"
			must(0, f.injectEvents("m", name, roomID, m.signNext(roomID, event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))))
		}
		// The origin keeps renewing, but hears nothing that could make it repair its own damage.
		f.dropMessages("a", "m")
		f.dropMessages("b", "m")
		time.Sleep(8 * time.Second)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b", "@u:m", "@u:m", "@u:m")
		f.expectSameView(devices[:2]...)
		for _, device := range devices[:2] {
			if members := must(device.server.engine.GetRoom(context.Background(), roomID, device.userID)).Members; len(members) != 6 {
				t.Errorf("server %s has members %v, expected both branches", device.server.name, members)
			}
		}
	})
}

func TestBackdatedJoinOfABannedUserIsNeverShown(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, devices := f.startCall(abm)
		for _, name := range abm[:2] {
			f.dropMessages(name, "m")
		}
		must(f.servers["a"].engine.ChangeMember(context.Background(), roomID, "@owner:a", "@banned:m", requests.ActionBan, ""))
		time.Sleep(time.Second)
		f.servers["m"].join("banned", roomID)
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, []string{"m"}, "@banned:m", "@u:a", "@u:b", "@u:m")
		for _, device := range devices[:2] {
			if count := device.getView().additions["@banned:m"]; count != 0 {
				t.Errorf("%s was shown the banned user", device.userID)
			}
		}
		f.expectSameView(devices[:2]...)
	})
}

func TestForwarderCannotKeepADeadServersMembers(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, devices := f.startCall(abm)
		m, forwarded, link := f.servers["m"].engine, &pb.ForwardedRenewal{}, f.getLink("b", "m")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool {
				forwarded.SignedRenewal = cmp.Or(message.GetRenewal().GetSignedRenewal(), forwarded.SignedRenewal)
				return false
			}
		})
		time.Sleep(2 * time.Second)
		f.servers["b"].crash()
		forwarded.MembershipPrefixes = []uint64{event.ComputeMembershipID(roomID, "@u:b", "phone", devices[1].publicKey).GetPrefix()}
		summary := &pb.RoomSummary{ForwardedRenewals: []*pb.ForwardedRenewal{forwarded}}
		_ = m.stage(func() error {
			for _, writer := range must(m.rooms.FindRoom(roomID)).Origins {
				for _, position := range writer.Streams {
					summary.Marks = append(summary.Marks, position.GetWatermark().Encode())
				}
			}
			return nil
		})
		for range 39 {
			time.Sleep(time.Second)
			forwarded.ConfirmedAtUs = int64(f.clock.Now())
			must(0, f.inject("m", "a", newSummaryMessage(roomID, summary)))
		}
		f.expectRoster(roomID, abm[:1], "@u:a", "@u:m")
	})
}

func TestEndlessGraphIsBoundedAndHarmsOnlyItsOrigin(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abm, func(f *testFederation) {
		roomID, devices := f.startCall(abm)
		m, a := f.servers["m"], f.servers["a"].engine
		template := m.signNext(roomID, event.NewMemberBody("@x:m", "@x:m", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
		removal := &pb.Event_CallRemoval{CallRemoval: &pb.CallRemoval{MembershipPrefixes: make([]uint64, limits.MaxCallSize)}}
		for index := range uint64(2 * maxPendingSize / (8 * limits.MaxCallSize)) {
			must(0, f.injectEvents("m", "a", roomID, signModifiedCopy(template, m.key, func(body *pb.Event) {
				body.Sequence, body.Content, body.ControlParents = body.Sequence+index, removal, [][]byte{make([]byte, 32)}
			})))
		}
		_ = a.stage(func() error {
			if size := a.graphs.GetPendingSize("m"); size < maxPendingSize || size > maxPendingSize+limits.MaxEventSize {
				t.Errorf("%d bytes are pending, expected the limit of %d", size, maxPendingSize)
			}
			return nil
		})
		f.servers["a"].join("late", roomID)
		time.Sleep(limits.EntryTTL + 10*time.Second)
		for _, device := range devices[:2] {
			if view := device.getView(); view.additions["@late:a"] != 1 || view.additions["@u:a"] != 1 || view.additions["@u:b"] != 1 {
				t.Errorf("%s saw the additions %v, expected each honest member once", device.userID, view.additions)
			}
		}
	})
}

func TestFloodSlowsOnlyItsSender(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		empty, startedAt := replication.EncodeFrame(&pb.ReplicationMessage{}), f.clock.Now()
		flood := []byte(strings.Repeat(string(empty), inbound.WorkBurst+inbound.WorkRate))
		finished, link := make(chan error), f.getLink("a", "m")
		go func() {
			finished <- f.servers["a"].engine.handleFrame(link, federation.LaneEvents, flood, clock.Dating{})
		}()
		f.servers["b"].join("late", roomID)
		time.Sleep(2 * linkDelay)
		f.expectRoster(roomID, abm[:2], "@late:b", "@u:a", "@u:b", "@u:m")
		if err, elapsed := <-finished, f.clock.Now().Sub(startedAt); err != nil || elapsed < 900*time.Millisecond {
			t.Errorf("the flood ended after %v with %v, expected it to be held for a second", elapsed, err)
		}
	})
}

// TestAnyDeliveryOrderGivesTheSameStateAndRoster builds a forked history on three servers with
// restarts, and then delivers it to a fourth in random orders, with duplicates and gaps.
func TestAnyDeliveryOrderGivesTheSameStateAndRoster(t *testing.T) {
	slow.SkipIfShort(t)
	for seed := range uint64(12) {
		runFederation(t, []string{"a", "b", "c", "z"}, func(f *testFederation) {
			ctx, random := context.Background(), mathrand.New(mathrand.NewPCG(seed, 0))
			roomID, anchors := f.startCall([]string{"a", "b", "c", "z"})
			z := f.servers["z"]
			backup := z.copyDisk()
			z.crash()
			f.writeRandomHistory(random, roomID, anchors[:3])
			history := f.servers["a"].listHistory(roomID)
			for range 3 {
				z.crash()
				z.disk = backup.CrashClone(vfs.CrashCloneCfg{})
				z.start()
				z.isolate()
				anchors[3].connect(true)
				time.Sleep(tickInterval)
				for countBefore := -1.0; countBefore != z.countEvents(); {
					countBefore = z.countEvents()
					random.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
					_ = z.engine.update(func() error {
						r := must(z.engine.rooms.FindRoom(roomID))
						r.ApplyPeerEvents(r.FindOrigin("b"), inbound.Events{Events: history}, federation.LaneHistory)
						return nil
					})
				}
				time.Sleep(limits.RecoveryTimeout + time.Second)
				expected, actual := must(f.servers["a"].engine.GetRoom(ctx, roomID, "@u:a")), must(z.engine.GetRoom(ctx, roomID, "@u:z"))
				for _, entry := range append(expected.Entries, actual.Entries...) {
					entry.ExpiresAt = nil
				}
				if !proto.Equal(expected, actual) {
					t.Fatalf("seed %d: state is %v, expected %v", seed, actual, expected)
				}
				for _, name := range abc {
					f.connect("z", name)
				}
				time.Sleep(time.Second)
				f.expectSameView(anchors...)
			}
		})
	}
}

// writeRandomHistory mixes joins, leaves, updates and bans with cuts and restarts, and then heals.
func (f *testFederation) writeRandomHistory(random *mathrand.Rand, roomID string, anchors []*testDevice) {
	var devices []*testDevice
	for range 60 {
		index := random.IntN(len(abc))
		server, other, user := f.servers[abc[index]], abc[(index+1)%len(abc)], fmt.Sprint("u", random.IntN(4))
		switch choice := random.IntN(12); {
		case choice < 4 || len(devices) == 0:
			devices = append(devices, server.join(user, roomID))
		case choice < 6:
			// The device's server may have restarted, or its membership have ended.
			update := &pb.ClientMessage{Body: &pb.ClientMessage_Update{Update: &pb.Update{ApplicationData: []byte(user)}}}
			_ = devices[random.IntN(len(devices))].session.HandleMessage(update, f.clock.Now())
		case choice < 8:
			action := []requests.MemberAction{requests.ActionBan, requests.ActionLeave, requests.ActionUnban}[random.IntN(3)]
			_, _ = f.servers["a"].engine.ChangeMember(context.Background(), roomID, "@owner:a", server.getUserID(user), action, "")
		case choice < 11 && f.getLink(server.name, other) == nil:
			f.connect(server.name, other)
		case choice < 11:
			f.cut(server.name, other)
		default:
			server.crash()
			server.start()
			anchors[index].connect(true)
			time.Sleep(limits.ResumeGrace)
		}
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
	}
	for index, name := range abc {
		if other := abc[(index+1)%len(abc)]; f.getLink(name, other) == nil {
			f.connect(name, other)
		}
	}
	time.Sleep(10 * time.Second)
	f.expectSameView(anchors...)
}

// FuzzHandleMessage checks that no frame from a peer crashes a server or removes another server's member.
func FuzzHandleMessage(f *testing.F) {
	mark := &pb.StreamMark{Origin: "m", Incarnation: make([]byte, 16), IsCallStream: true, Sequence: 3}
	for _, seed := range []*pb.ReplicationMessage{
		{Body: &pb.ReplicationMessage_Summary{Summary: &pb.RoomSummary{Marks: []*pb.StreamMark{mark}, NeedsAnswer: true, EnteringUserId: "@x:m", ForwardedRenewals: []*pb.ForwardedRenewal{{}}}}},
		{Body: &pb.ReplicationMessage_Events{Events: &pb.EventBatch{Checkpoint: []*pb.StreamMark{mark}}}},
		{Body: &pb.ReplicationMessage_Renewal{Renewal: &pb.Renewal{AsOfUs: 1, Incarnation: make([]byte, 16), SignedRenewal: &pb.SignedRenewal{Origin: "m"}, UnreachableOrigins: []string{"b", "m"}}}},
		{Body: &pb.ReplicationMessage_HistoryRequest{HistoryRequest: &pb.HistoryRequest{Cursors: []*pb.StreamMark{mark}}}},
		{Body: &pb.ReplicationMessage_ParentRequest{ParentRequest: &pb.ParentRequest{EventIds: [][]byte{make([]byte, 32)}}}},
		{Body: &pb.ReplicationMessage_ProofRequest{ProofRequest: &pb.ProofRequest{EventIds: [][]byte{make([]byte, 32)}, AttachedEventIds: [][]byte{make([]byte, 32)}, RequestId: 1}}},
		{Body: &pb.ReplicationMessage_ProofPage{ProofPage: &pb.ProofPage{Links: []*pb.ProofLink{{AuthEventIds: make([][]byte, 4)}}, RequestId: 1, RelayPageId: 1}}},
		{Body: &pb.ReplicationMessage_RelayAcknowledgement{RelayAcknowledgement: 1}},
		{Body: &pb.ReplicationMessage_Refusal{Refusal: &pb.Error{}}},
		{Body: &pb.ReplicationMessage_Announcement{Announcement: make([]byte, 16)}},
		{Body: &pb.ReplicationMessage_Offer{Offer: &pb.RoomOffer{RoomHash: make([]byte, 16)}}},
		{Body: &pb.ReplicationMessage_RosterQuery{RosterQuery: 1}},
	} {
		f.Add(replication.EncodeFrame(seed))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		frame := &pb.ReplicationFrame{}
		if proto.Unmarshal(payload, frame) != nil {
			return
		}
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			roomID, _ := f.startCall([]string{"a", "m"})
			for _, message := range frame.Messages {
				message.RoomId = roomID
				_ = f.inject("m", "a", message)
			}
			time.Sleep(3 * time.Second)
			if userIDs := f.servers["a"].listUsers(roomID); len(userIDs) == 0 || userIDs[0] != "@u:a" {
				t.Errorf("roster is %v, expected it to keep @u:a", userIDs)
			}
		})
	})
}

func newSummaryMessage(roomID string, summary *pb.RoomSummary) *pb.ReplicationMessage {
	return &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_Summary{Summary: summary}}
}

func listSigned(events []*event.Event) (signed []*pb.SignedEvent) {
	for _, listed := range events {
		signed = append(signed, listed.Signed)
	}
	return signed
}

// stateEvent has the origin of stated send a summary whose mark includes it.
func (s *testServer) stateEvent(r *rooms.Room, stated *event.Event) {
	mark := stream.Watermark{Stream: stated.Stream}
	mark.Advance(stated)
	sender, marks := s.engine.replication.EnsurePeer(stated.Stream.Origin), map[string][]stream.Watermark{stated.Stream.Origin: {mark}}
	s.engine.replication.HandleSummary(sender, r.Room, r.ID, &pb.RoomSummary{}, marks, clock.Dating{})
}

// injectAwaitedChain has server n sign an event on top of chain, and send chain newest first.
func (f *testFederation) injectAwaitedChain(target, roomID string, chain []*event.Event) {
	must(0, f.injectEvents("n", target, roomID, f.servers["n"].newForger(roomID).signJoins(1, chain[len(chain)-1].ID)...))
	for _, awaited := range slices.Backward(chain) {
		must(0, f.injectEvents("n", target, roomID, awaited))
	}
}

func readHeapSize() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Empties each sync.Pool.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAwaitedEventsStopAtTheHardLimit(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		f.muteServer("n")
		a, b := f.servers["a"], f.servers["b"]
		b.join("banned", roomID)
		for range 8 {
			f.injectAwaitedChain("b", roomID, f.servers["m"].newForger(roomID).signChain(testControlQuota, b.listHeads(roomID)...))
			// A load must not reset the count.
			b.rebuildGraph(roomID)
		}
		time.Sleep(10 * time.Second)
		stored := slices.DeleteFunc(b.listHistory(roomID), func(listed *event.Event) bool {
			return listed.Stream.Origin != "m" || listed.Stream.Class != event.ClassControl
		})
		if expected := 4 * (testControlQuota + limits.MaxEventSize/graph.UnitSize); len(stored) != expected {
			t.Errorf("%d events of server m are stored, expected %d", len(stored), expected)
		}
		b.join("late", roomID)
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@banned:b", requests.ActionBan, ""))
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abm[:2], "@late:b", "@u:a", "@u:b")
		f.expectSameGraph(roomID, abm[:2], b.countMembers(roomID))
	})
}

// Each honest server builds on another chain of a full quota during a partition.
func TestOneOriginCannotReachTheHardLimit(t *testing.T) {
	setControlQuota(t, testControlQuota)
	names := []string{"a", "b", "c", "d", "m"}
	runFederation(t, names, func(f *testFederation) {
		roomID, _ := f.startCall(names)
		f.muteServer("m")
		honest, memberCount := names[:4], f.servers["a"].countMembers(roomID)
		visitPairs := func(visit func(first, second string)) {
			for index, first := range honest {
				for _, second := range honest[:index] {
					visit(first, second)
				}
			}
		}
		visitPairs(f.cut)
		for _, name := range honest {
			target := f.servers[name]
			must(0, f.injectEvents("m", name, roomID, f.servers["m"].newForger(roomID).signChain(testControlQuota-1, target.listHeads(roomID)...)...))
			target.join("late", roomID)
		}
		time.Sleep(time.Second)
		visitPairs(f.connect)
		time.Sleep(10 * time.Second)
		f.expectSameGraph(roomID, honest, memberCount+len(honest)*testControlQuota)
	})
}

func TestBanAppliesWhileTheHardLimitRefusesItsParent(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		otherRoomID, _ := f.startCall(abm[:2])
		f.muteServer("m")
		f.muteServer("n")
		a, b, m := f.servers["a"], f.servers["b"], f.servers["m"]
		b.join("banned", roomID)
		f.injectAwaitedChain("b", roomID, m.newForger(roomID).signChain(8*testControlQuota, event.ID{}))
		must(0, f.injectEvents("m", "a", roomID, m.newForger(roomID).signJoins(1, a.listHeads(roomID)...)...))
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@banned:b", requests.ActionBan, ""))
		a.join("late", otherRoomID)
		time.Sleep(10 * time.Second)
		if b.engine.graphs.GetPendingSize("a") == 0 {
			t.Error("the ban is attached, expected it to wait for its parent")
		}
		f.expectRoster(roomID, abm[1:2], "@u:a", "@u:b")
		f.expectRoster(otherRoomID, abm[:2], "@late:a", "@u:a", "@u:b")
	})
}

// The ban follows more events of its origin than a load holds in memory.
func TestWaitingBanAppliesAfterTheLoadOfALargeHistory(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		f.muteServer("a")
		b, writer := f.servers["b"], f.servers["a"].newForger(roomID)
		for range maxPendingSize/largeRemovalSize + 1 {
			must(0, f.injectEvents("a", "b", roomID, writer.signLargeRemoval(b.listHeads(roomID)...)))
		}
		ban := event.NewMemberBody("@owner:a", "@u:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
		must(0, f.injectEvents("a", "b", roomID, writer.signEvent(ban, event.ID{})))
		b.rebuildGraph(roomID)
		reason := inspectRoom(b, roomID, func(r *rooms.Room) pb.LeaveReason {
			return r.Control.GetExclusion("@u:a", event.MembershipID{})
		})
		if reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			t.Errorf("the exclusion is %v, expected REMOVED_FROM_ROOM", reason)
		}
	})
}

func TestWaitingRemovalAppliesUntilItIsAttachedAndReplaced(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		f.muteServer("a")
		a, b, removedID := f.servers["a"], f.servers["b"], event.MembershipID{1}
		writer, parent := a.newForger(roomID), a.newForger(roomID).signJoins(1, b.listHeads(roomID)...)[0]
		signRemoval := func(parentID event.ID, prefixes ...uint64) *event.Event {
			removal := &pb.CallRemoval{UserId: "@absent:b", MembershipPrefixes: prefixes}
			return writer.signEvent(&pb.Event{Sender: "@owner:a", Content: &pb.Event_CallRemoval{CallRemoval: removal}}, parentID)
		}
		removal := signRemoval(parent.ID, removedID.GetPrefix())
		replacement := signRemoval(removal.ID)
		for index, injected := range []*event.Event{removal, parent, replacement} {
			must(0, f.injectEvents("a", "b", roomID, injected))
			reason := inspectRoom(b, roomID, func(r *rooms.Room) pb.LeaveReason { return r.Control.GetExclusion("@absent:b", removedID) })
			if isRemoved := reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL; isRemoved == (injected == replacement) {
				t.Errorf("after event %d, isRemoved is %t, expected %t", index, isRemoved, !isRemoved)
			}
		}
	})
}

func (f *testFederation) revokeServer(name string) {
	must(0, f.holder.Install(must(f.holder.Get().RevokeServer(f.authority, name)).Encode()))
	f.servers[name].crash()
}

func (s *testServer) countControlUnits(roomID, serverName string) int {
	return inspectRoom(s, roomID, func(r *rooms.Room) int { return r.Control.Usage.GetUnitCount(serverName) })
}

// The colluders also leave server b with 30 times as many missing parents as one request names.
func TestRevocationEndsTheSplitOfARoom(t *testing.T) {
	slow.SkipIfShort(t)
	const quota = 32 * replication.MaxRequestedParentCount
	setControlQuota(t, quota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "b", "m", "n"})
		f.muteServer("m")
		f.muteServer("n")
		a, m := f.servers["a"], f.servers["m"]
		first, second := m.newForger(roomID), f.servers["n"].newForger(roomID)
		for index := range 30 * replication.MaxRequestedParentCount {
			orphan := first.signJoins(1, event.ID{1, byte(index), byte(index >> 8)})[0]
			must(0, f.injectEvents("n", "b", roomID, orphan, second.signJoins(1, orphan.ID)[0]))
		}
		f.cut("a", "b")
		f.injectAwaitedChain("b", roomID, m.newForger(roomID).signChain(4*quota, event.ID{}))
		must(0, f.injectEvents("m", "a", roomID, m.newForger(roomID).signChain(100, a.listHeads(roomID)...)...))
		a.join("late", roomID)
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abm[1:2], "@u:a", "@u:b", "@u:n")

		f.revokeServer("m")
		time.Sleep(2 * time.Second)
		f.expectRoster(roomID, abm[1:2], "@late:a", "@u:a", "@u:b", "@u:n")
		f.expectSameGraph(roomID, abm[:2], a.countMembers(roomID))
	})
}

func TestHardLimitCoversAllOriginsAndARevocationDoublesIt(t *testing.T) {
	slow.SkipIfShort(t)
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "l", "m", "n"}, func(f *testFederation) {
		roomID, _ := f.startCall(abc[:1])
		f.muteServer("n")
		a, limit := f.servers["a"], testControlQuota+limits.MaxEventSize/graph.UnitSize
		expectCount := func(expected int) {
			for _, name := range []string{"l", "m"} {
				f.injectAwaitedChain("a", roomID, f.servers[name].newForger(roomID).signChain(4*limit, event.ID{}))
			}
			if count := a.countControlUnits(roomID, "l") + a.countControlUnits(roomID, "m"); count != expected {
				t.Errorf("%d units are stored, expected %d", count, expected)
			}
		}
		expectCount(5 * limit)
		f.revokeServer("l")
		f.revokeServer("m")
		expectCount(8 * limit)
	})
}

func TestFullGraphAttachesNothingAndStillAppliesBans(t *testing.T) {
	defer func(previous int) { roomgraph.MaxBlockCount = previous }(roomgraph.MaxBlockCount)
	roomgraph.MaxBlockCount = 50
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		f.muteServer("a")
		b := f.servers["b"]
		must(0, f.injectEvents("m", "b", roomID, f.servers["m"].newForger(roomID).signChain(100, b.listHeads(roomID)...)...))
		ban := event.NewMemberBody("@owner:a", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
		must(0, f.injectEvents("a", "b", roomID, f.servers["a"].newForger(roomID).signEvent(ban, b.listHeads(roomID)...)))
		for range 2 {
			if count := b.countMembers(roomID); count > roomgraph.MaxBlockCount {
				t.Errorf("the graph has %d members, expected at most %d", count, roomgraph.MaxBlockCount)
			}
			f.expectRoster(roomID, abm[1:2], "@u:a", "@u:b")
			b.rebuildGraph(roomID)
		}
		if _, err := b.engine.JoinRoom(context.Background(), roomID, "@late:b"); err == nil || apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED {
			t.Errorf("JoinRoom = %v, expected LIMIT_EXCEEDED", err)
		}
	})
}
