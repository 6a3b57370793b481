package client

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// newOfflineCall returns a call that has sent its Join and has a roster of itself. It has no
// goroutines: its connection only queues.
func newOfflineCall(t testing.TB) *Call {
	device, err := New(Options{
		ServerURL: "https://a.test", Token: NewStaticToken(""), UserID: "@own:a.test", DeviceID: "device", Clock: clock.NewRuntime(),
		Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed },
	})
	if err != nil {
		t.Fatal(err)
	}
	call := device.newCall()
	t.Cleanup(call.Close)
	call.roomID, call.entry.IsSender = event.FormatRoomID(event.ID{}, "a.test"), true
	call.startMembership("@own:a.test")
	opened := &connection{owner: &call.connector, isWriting: true}
	opened.ctx, opened.close = context.WithCancelCause(t.Context())
	call.handleConnect(opened)
	own := &pb.Member{Handle: 1, Origin: 1, UserId: "@own:a.test", DeviceId: "device", PublicKey: call.membership.publicKey, IsSender: true}
	_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Snapshot{Snapshot: &pb.RosterSnapshot{
		Members: []*pb.Member{own}, Confirmations: []*pb.Confirmation{{Origin: 1, ConfirmedAtUs: 1}},
	}}})
	return call
}

// deliverFrame returns why the frame closed the connection, or nil.
func deliverFrame(call *Call, frame *pb.ServerFrame) error {
	source := call.connection
	call.handleFrame(source, frame, clock.Dating{WrittenAt: call.clock.Now(), PeerSentAt: 1})
	return context.Cause(source.ctx)
}

func deliverMessage(call *Call, message *pb.ServerMessage) error {
	return deliverFrame(call, &pb.ServerFrame{Messages: []*pb.ServerMessage{message}})
}

// newDelta adds members of an origin that has no confirmation, so that no key is encrypted for them.
func newDelta(firstHandle, count int) *pb.ServerMessage {
	delta := &pb.RosterDelta{}
	for handle := firstHandle; handle < firstHandle+count; handle++ {
		delta.Members = append(delta.Members, &pb.Member{Handle: uint32(handle), Origin: 2, UserId: fmt.Sprintf("@user%d:b.test", handle), DeviceId: "device", PublicKey: make([]byte, 32)})
	}
	return &pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: delta}}
}

func TestRosterSizeLimit(t *testing.T) {
	call := newOfflineCall(t)
	if err := deliverMessage(call, newDelta(2, limits.MaxCallSize-1)); err != nil {
		t.Fatal(err)
	}
	if err := deliverMessage(call, newDelta(limits.MaxCallSize+1, 1)); err == nil || !strings.Contains(err.Error(), "limit is 24000") {
		t.Fatalf("one more member gave %v", err)
	}
}

func TestInvalidMemberClosesTheConnection(t *testing.T) {
	for name, change := range map[string]func(*pb.Member){
		"short key":       func(member *pb.Member) { member.PublicKey = member.PublicKey[1:] },
		"zero handle":     func(member *pb.Member) { member.Handle = 0 },
		"handle in use":   func(member *pb.Member) { member.Handle = 1 },
		"oversized data":  func(member *pb.Member) { member.ApplicationData = make([]byte, limits.MaxApplicationDataSize+1) },
		"oversized owner": func(member *pb.Member) { member.UserId = strings.Repeat("a", limits.MaxUserIDSize+1) },
	} {
		call, message := newOfflineCall(t), newDelta(2, 1)
		change(message.GetDelta().Members[0])
		if err := deliverMessage(call, message); err == nil || len(call.GetRoster()) != 1 {
			t.Errorf("%s: error is %v and the roster has %d members", name, err, len(call.GetRoster()))
		}
	}
}

func TestSlowWatcherGetsReset(t *testing.T) {
	for count, expectedKind := range map[int]ChangeKind{maxQueuedChangeCount: MemberAdded, maxQueuedChangeCount + 1: RosterReset} {
		call, watcher := newOfflineCall(t), &rosterWatcher{}
		call.watchers = append(call.watchers, watcher)
		_ = deliverMessage(call, newDelta(2, count))
		if changes, _ := watcher.takeChanges(t.Context(), call); changes[0].Kind != expectedKind || len(changes) < count {
			t.Errorf("%d changes became %d, starting with kind %d", count, len(changes), changes[0].Kind)
		}
	}
}

func TestProfilesSurviveCompaction(t *testing.T) {
	var table profileTable
	table.reserve(nil)
	for _, member := range newDelta(1, 1000).GetDelta().Members {
		table.setProfile(member)
		table.deleteProfile(member.Handle - 10)
	}
	if profile := table.getProfile(991); profile.UserID != "@user991:b.test" || profile.DeviceID != "device" || profile.ApplicationData != nil || len(table.data) > 500 {
		t.Errorf("profile is %q, %q, %v, in a table of %d bytes", profile.UserID, profile.DeviceID, profile.ApplicationData, len(table.data))
	}
}

func TestSafetyCodeMatchesTheProtocolDocument(t *testing.T) {
	if code, expected := computeCode(safetyCodeLabel, []Member{{ID: MembershipID{2}}, {ID: MembershipID{1}}}), "45891 07795 17447 61024 65943 44053"; code != expected {
		t.Errorf("safety code is %q, expected %q", code, expected)
	}
}

func FuzzServerFrame(f *testing.F) {
	for _, message := range []*pb.ServerMessage{
		newDelta(2, 2),
		{Body: &pb.ServerMessage_Delta{Delta: &pb.RosterDelta{Removals: []*pb.Removal{{Handle: 1}}, Confirmations: []*pb.Confirmation{{Origin: 2, ConfirmedAtUs: 1}}}}},
		{Body: &pb.ServerMessage_Snapshot{Snapshot: &pb.RosterSnapshot{Members: newDelta(1, 1).GetDelta().Members}}},
		{Body: &pb.ServerMessage_Reply{Reply: &pb.Reply{RequestId: 1}}},
		{Body: &pb.ServerMessage_ResumeMark{ResumeMark: &pb.ResumeMark{Text: "mark", IsSubdomain: true}}},
		{Body: &pb.ServerMessage_KeyRequest{KeyRequest: &pb.KeyRequest{Members: []uint32{1, 2}}}},
		{Body: &pb.ServerMessage_Identities{Identities: &pb.IdentityList{Identities: []*pb.MemberIdentity{{Handle: 1}}}}},
	} {
		encoded, _ := proto.Marshal(&pb.ServerFrame{Messages: []*pb.ServerMessage{message}, Keys: make([]byte, limits.KeyRecordSize), AcknowledgeKeys: true})
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		frame := new(pb.ServerFrame)
		if proto.Unmarshal(encoded, frame) != nil {
			return
		}
		call := newOfflineCall(t)
		_ = deliverFrame(call, frame)
		_, _ = call.Encrypt(nil)
		for _, member := range call.GetRoster() {
			entry, _ := call.findEntry(member.ID)
			if id := event.ComputeMembershipID(call.roomID, member.UserID, member.DeviceID, entry.PublicKey[:]); id != member.ID {
				t.Fatalf("membership %v is shown with the names of %v", member.ID, id)
			}
		}
	})
}

// shedJoin refuses the Join of call's connection with a hint of one minute.
func shedJoin(call *Call) {
	call.membership.hasSnapshot = false
	_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Error{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, RetryAfterMs: 60_000}}})
	call.connector.runChecks()
}

func TestRetryHintDelaysOnlyTheJoin(t *testing.T) {
	startLeave := func(call *Call) {
		go func() { _, _ = call.Leave(context.Background()) }()
		synctest.Wait()
	}
	for name, test := range map[string]struct {
		script    func(*Call)
		isDelayed bool
	}{
		"join":                    {shedJoin, true},
		"hang-up after the hint":  {func(call *Call) { shedJoin(call); startLeave(call) }, false},
		"hang-up before the hint": {func(call *Call) { startLeave(call); shedJoin(call) }, false},
		"loss of a connection that was dialled before the hint": {func(call *Call) {
			shedJoin(call)
			opened := &connection{owner: &call.connector, isWriting: true}
			opened.ctx, opened.close = context.WithCancelCause(context.Background())
			call.connector.activateConnection(opened)
			call.connector.forgetConnection(opened, errSilent)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				call := newOfflineCall(t)
				defer call.Close()
				var hasDialled atomic.Bool
				call.client.options.Dial = func(context.Context, string, string) (net.Conn, error) {
					hasDialled.Store(true)
					return nil, net.ErrClosed
				}
				test.script(call)
				time.Sleep(limits.RedialInterval)
				if synctest.Wait(); hasDialled.Load() == test.isDelayed {
					t.Errorf("hasDialled is %t after %v", hasDialled.Load(), limits.RedialInterval)
				}
			})
		})
	}
}

func TestEndOfASilentConnectionDelaysNoDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newOfflineCall(t)
		defer call.Close()
		dialTimes := make(chan time.Time, 2)
		call.client.options.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
			dialTimes <- time.Now()
			<-ctx.Done()
			return nil, ctx.Err()
		}
		silent := call.connection
		call.connector.activateConnection(silent)
		firstTime := <-dialTimes
		time.Sleep(dialSpacing - time.Millisecond)
		call.connector.forgetConnection(silent, net.ErrClosed)
		if spacing := (<-dialTimes).Sub(firstTime); spacing != dialSpacing {
			t.Errorf("the dials are %v apart, expected %v", spacing, dialSpacing)
		}
	})
}

func TestOldServerIsRefusedByName(t *testing.T) {
	call := newOfflineCall(t)
	call.membership.hasSnapshot = false // It is a first join.
	_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Welcome{Welcome: &pb.Welcome{UserId: "@own:a.test", ServerName: "a.test", HasCrossOriginHealthCheck: true}}})
	_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: &pb.Reply{RequestId: call.request.id, Result: &pb.Reply_Receipt{Receipt: &pb.Receipt{}}}}})
	if err := call.GetState().Err; err == nil || !strings.Contains(err.Error(), `"a.test" runs release 0.3 or earlier`) {
		t.Errorf("the call has the error %v, expected one that names the server and its release", err)
	}
}

func TestOutdatedNodeFailsOnlyTheConnectionOfAJoinedCall(t *testing.T) {
	call := newOfflineCall(t)
	err := deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Welcome{Welcome: &pb.Welcome{UserId: "@own:a.test", ServerName: "a.test"}}})
	if err == nil || call.leave != nil || call.endErr != nil {
		t.Errorf("the connection has the error %v, the call %v and the leave %v; expected only the first", err, call.endErr, call.leave)
	}
}
