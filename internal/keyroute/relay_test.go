package keyroute

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	ownName, peerName = "own.test", "peer.test"
	relayedRoomID     = "!room"
	bundleReportID    = 77
)

// inbox collects the messages of one destination.
type inbox struct {
	mutex    sync.Mutex
	messages []*pb.KeyRouteMessage
}

func (i *inbox) addPayload(payload []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	_ = DecodePayload(payload, func(message *pb.KeyRouteMessage) error {
		i.messages = append(i.messages, proto.CloneOf(message))
		return nil
	})
}

// relayFixture has the members 1 and 2 on the first edge, and 3 on the second.
type relayFixture struct {
	*testing.T
	relay   *Relay
	edges   [2]*RelayEdge
	inboxes [2]inbox
	peer    inbox
}

func newMemberID(number uint64) event.MembershipID { return event.MembershipID{7: byte(number)} }

func runRelay(t *testing.T, test func(*relayFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &relayFixture{T: t}
		f.relay = NewRelay(ownName, clock.NewRuntime(), func(_ string, payload []byte) { f.peer.addPayload(payload) })
		f.relay.ApplyRooms(&pb.CoreBatch{IsComplete: true})
		for index := range f.edges {
			f.edges[index] = f.relay.AddEdge(func(_ string, payload []byte, _ clock.Time) { f.inboxes[index].addPayload(payload) })
		}
		for number, index := range map[uint64]int{1: 0, 2: 0, 3: 1} {
			f.edges[index].AttachMember(relayedRoomID, newMemberID(number))
		}
		test(f)
		time.Sleep(partTimeout)
		if f.relay.ExpireParts(); len(f.relay.held)+len(f.relay.awaited)+f.relay.sources[peerName].retainedSize != 0 {
			t.Errorf("the relay keeps %v, %v and %d bytes", f.relay.held, f.relay.awaited, f.relay.sources[peerName].retainedSize)
		}
		time.Sleep(time.Second)
	})
}

func encodePayload(message *pb.KeyRouteMessage) []byte {
	var payload bytes.Buffer
	_, _ = protodelim.MarshalTo(&payload, message)
	return payload.Bytes()
}

// sendBundle fills each ciphertext with the number of its target.
func (f *relayFixture) sendBundle(targets ...uint64) {
	senderID := newMemberID(9)
	bundle := &pb.KeyRouteMessage{Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE, RoomId: relayedRoomID, MembershipId: senderID[:], ReportId: bundleReportID, Targets: targets}
	for _, target := range targets {
		bundle.Ciphertexts = append(bundle.Ciphertexts, bytes.Repeat([]byte{byte(target)}, limits.KeyCiphertextSize)...)
	}
	if err := f.relay.HandlePeerPayload(peerName, encodePayload(bundle), f.relay.clock.Now()); err != nil {
		f.Fatal(err)
	}
}

func (f *relayFixture) takeMessages(source *inbox) (messages []*pb.KeyRouteMessage) {
	time.Sleep(10 * time.Millisecond)
	source.mutex.Lock()
	defer source.mutex.Unlock()
	messages, source.messages = source.messages, nil
	return messages
}

func (f *relayFixture) expectMessage(source *inbox, expectedTargets ...uint64) *pb.KeyRouteMessage {
	f.Helper()
	messages := f.takeMessages(source)
	if len(messages) != 1 || !slices.Equal(messages[0].Targets, expectedTargets) {
		f.Fatalf("got %v, expected one message with the targets %v", messages, expectedTargets)
	}
	for index := range len(messages[0].Ciphertexts) / limits.KeyCiphertextSize {
		if ciphertext := messages[0].Ciphertexts[index*limits.KeyCiphertextSize:]; uint64(ciphertext[0]) != expectedTargets[index] {
			f.Fatalf("target %d has the ciphertext of %d", expectedTargets[index], ciphertext[0])
		}
	}
	return messages[0]
}

func (f *relayFixture) expectNoReport() {
	f.Helper()
	if messages := f.takeMessages(&f.peer); len(messages) > 0 {
		f.Fatalf("the peer got %v too early", messages)
	}
}

func (f *relayFixture) sendReport(edgeIndex int, bundle *pb.KeyRouteMessage, unconfirmed ...uint64) {
	report := &pb.KeyRouteMessage{Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT, RoomId: relayedRoomID, MembershipId: bundle.MembershipId, ReportId: bundle.ReportId, Targets: unconfirmed}
	if err := f.edges[edgeIndex].HandlePayload(peerName, encodePayload(report)); err != nil {
		f.Fatal(err)
	}
}

func TestRelayMergesTheReportsOfAllEdges(t *testing.T) {
	runRelay(t, func(f *relayFixture) {
		f.sendBundle(1, 3, 2, 4)
		f.sendReport(0, f.expectMessage(&f.inboxes[0], 1, 2), 2)
		f.expectNoReport()
		f.sendReport(1, f.expectMessage(&f.inboxes[1], 3))
		if report := f.expectMessage(&f.peer, 2, 4); report.ReportId != bundleReportID {
			f.Errorf("the report has the ID %d, expected %d", report.ReportId, bundleReportID)
		}
	})
}

func TestKeysFollowTheDevicesOfALostEdge(t *testing.T) {
	runRelay(t, func(f *relayFixture) {
		f.sendBundle(1, 2)
		f.edges[0].Close()
		f.edges[1].AttachMember(relayedRoomID, newMemberID(1))
		f.sendReport(1, f.expectMessage(&f.inboxes[1], 1))
		time.Sleep(reconnectionTimeout - time.Second)
		f.relay.ExpireParts()
		f.expectNoReport()
		time.Sleep(time.Second)
		f.relay.ExpireParts()
		f.expectMessage(&f.peer, 2)
	})
}

func TestReportDoesNotWaitForAMemberThatHasLeft(t *testing.T) {
	runRelay(t, func(f *relayFixture) {
		f.edges[1].Close()
		f.sendBundle(3)
		f.expectNoReport()
		id := newMemberID(3)
		f.relay.ApplyRooms(&pb.CoreBatch{Rooms: []*pb.RoomUpdate{{RoomId: relayedRoomID, Removals: []*pb.RoomRemoval{{MembershipId: id[:]}}}}})
		f.expectMessage(&f.peer, 3)
	})
}

func TestSilentEdgeConfirmsNobody(t *testing.T) {
	runRelay(t, func(f *relayFixture) {
		f.sendBundle(3)
		f.sendReport(0, f.expectMessage(&f.inboxes[1], 3)) // It is not the edge that was asked.
		time.Sleep(partTimeout)
		f.relay.ExpireParts()
		f.expectMessage(&f.peer, 3)
	})
}

// An edge outlives a leader, and so do the reports that it owes.
func TestReportForThePreviousLeaderConfirmsNobody(t *testing.T) {
	var earlierBundle *pb.KeyRouteMessage
	runRelay(t, func(f *relayFixture) {
		f.sendBundle(1)
		earlierBundle = f.expectMessage(&f.inboxes[0], 1)
	})
	runRelay(t, func(f *relayFixture) {
		f.sendBundle(2)
		f.sendReport(0, earlierBundle)
		f.expectNoReport()
	})
}

func TestBundlesOfALargeCallAreReleasedWholeAndInOrder(t *testing.T) {
	runRelay(t, func(f *relayFixture) {
		f.edges[0].Close()
		for range maxPromptTargetCount {
			f.sendBundle(1, 2)
		}
		for _, number := range []uint64{1, 2} {
			f.edges[1].AttachMember(relayedRoomID, newMemberID(number))
		}
		f.sendBundle(2, 3)
		f.sendReport(1, f.expectMessage(&f.inboxes[1], 3))

		time.Sleep(releaseDelay)
		released := f.takeMessages(&f.inboxes[1])
		if count := len(released); count != maxPromptTargetCount+1 || len(released[0].Targets) != 2 || len(released[count-1].Targets) != 1 {
			f.Fatalf("%d bundles were released, expected %d for both members and then the later one", count, maxPromptTargetCount)
		}
		f.expectNoReport()
		f.sendReport(1, released[maxPromptTargetCount])
		f.expectMessage(&f.peer)
	})
}

// BenchmarkRelay routes one sender's bundle for 480 members on five edges, and their reports.
func BenchmarkRelay(b *testing.B) {
	const edgeCount, memberCount = 5, 480
	relay := NewRelay(ownName, clock.NewRuntime(), func(string, []byte) {})
	senderID := newMemberID(9)
	bundle := &pb.KeyRouteMessage{
		Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE, RoomId: relayedRoomID, MembershipId: senderID[:], ReportId: bundleReportID,
		Ciphertexts: make([]byte, memberCount*limits.KeyCiphertextSize),
	}
	for range edgeCount {
		added := relay.AddEdge(func(string, []byte, clock.Time) {})
		for range memberCount / edgeCount {
			var id event.MembershipID
			rand.Read(id[:])
			added.AttachMember(relayedRoomID, id)
			bundle.Targets = append(bundle.Targets, id.GetPrefix())
		}
	}
	slices.Sort(bundle.Targets)
	payload := encodePayload(bundle)
	for b.Loop() {
		if err := relay.HandlePeerPayload(peerName, payload, 0); err != nil {
			b.Fatal(err)
		}
		for reportID, awaited := range relay.awaited {
			delete(relay.awaited, reportID)
			relay.finishPart(awaited, nil, 0)
		}
	}
}
