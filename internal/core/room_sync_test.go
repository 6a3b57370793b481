package core

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (f *testFederation) dropSelected(from, to string, isDropped func(*pb.ReplicationMessage) bool) {
	link := f.getLink(from, to)
	link.configure(func() { link.isDropped = isDropped })
}

// listFirstWatchResponse returns the users that a new stream adds.
func (s *testServer) listFirstWatchResponse() (userIDs []string, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	err = s.engine.WatchRosters(ctx, nil, func(response *pb.WatchRostersResponse) error {
		for _, change := range response.Changes {
			userIDs = append(userIDs, change.UserId)
		}
		cancel()
		return nil
	})
	if ctx.Err() != nil {
		return userIDs, nil
	}
	return nil, err
}

// Server b restarts, and its fetch of a ban stalls.
func TestFetchTimeoutAdmitsNoJoin(t *testing.T) {
	for name, isIdle := range map[string]bool{"active room": false, "idle room": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
				if isIdle {
					f.waitForUnloading("a", "b")
				}
				b.crash()
				a.applyMemberAction("owner", roomID, "@banned:b", requests.ActionBan)
				b.start()
				f.dropSelected("a", "b", func(message *pb.ReplicationMessage) bool {
					return message.GetEvents() != nil || message.GetHistoryPage() != nil
				})
				time.Sleep(limits.RecoveryTimeout + time.Second)
				expectErrorCode(f.t, b.joinRoom("banned", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
				f.cut("a", "b")
				f.connect("a", "b")
				time.Sleep(time.Second)
				expectErrorCode(f.t, b.joinRoom("banned", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
			})
		})
	}
}

// Server b has a link and sends nothing, like one that waits for its mirrors.
func TestStartingPeerDelaysOnlyDependentRequests(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a", "b")
		must(0, a.joinRoom("leaver", roomID))
		must(0, a.joinRoom("kicked", roomID))
		a.restart()
		f.dropMessages("b", "a")
		startedAt := time.Now()
		time.Sleep(limits.RecoveryTimeout + time.Second)
		a.applyMemberAction("owner", roomID, "@banned:a", requests.ActionBan)
		a.applyMemberAction("owner", roomID, "@kicked:a", requests.ActionLeave)
		must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		a.leaveRoom("leaver", roomID)
		if elapsed := time.Since(startedAt); elapsed > limits.RecoveryTimeout+time.Second+tickInterval {
			f.t.Errorf("a ban, a kick, a lock and a leave ended %v after the start, expected no wait", elapsed)
		}
	})
}

func TestSilentPeerIsAwaitedAgainOnlyAfterALongDowntime(t *testing.T) {
	for name, test := range map[string]struct {
		stop      func(*testServer)
		downtime  time.Duration
		isAwaited bool
	}{
		"restart":       {(*testServer).crash, time.Second, false},
		"long downtime": {(*testServer).crash, maxSilencesAge + time.Second, true},
		"reboot":        {(*testServer).reboot, time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a := f.servers["a"]
				roomID, _ := f.startCall(abc[:2])
				f.servers["b"].crash()
				time.Sleep(roomsync.MaxSilence + 4*silencesRefreshInterval)
				test.stop(a)
				time.Sleep(test.downtime)
				a.start()
				time.Sleep(limits.RecoveryTimeout / 4)
				startedAt := time.Now()
				err := a.joinRoom("joiner", roomID)
				if isAwaited := err != nil || time.Since(startedAt) > tickInterval; isAwaited != test.isAwaited {
					f.t.Errorf("the join took %v with the error %v, expected a wait: %t", time.Since(startedAt), err, test.isAwaited)
				}
			})
		})
	}
}

// Server b shows a member of a by a renewal from before its long replay has ended. Only c has that member's leave.
func TestStreamAfterALongStartAddsNoLeaver(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID, devices := f.startCall(abc)
		time.Sleep(5 * time.Second)
		b.crash()
		b.replayDuration = 8 * time.Second
		b.start()
		time.Sleep(time.Second)
		f.cut("a", "b")
		devices[0].leave()
		time.Sleep(time.Second)
		a.crash()
		time.Sleep(b.replayDuration - 2*time.Second)
		f.expectRoster(roomID, []string{"c"}, "@u:b", "@u:c")
		if userIDs, err := b.listFirstWatchResponse(); err != nil || slices.Contains(userIDs, "@u:a") {
			f.t.Errorf("the stream adds %v with the error %v, expected no @u:a", userIDs, err)
		}
	})
}
