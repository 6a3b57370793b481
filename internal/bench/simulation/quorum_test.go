package simulation

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

var acceptLossCommand = regexp.MustCompile("`rollcall accept-loss ([^`]+)`")

// overrideWait runs the command that the server of node names while it waits for its mirrors.
func (f *fixture) overrideWait(node *Server) {
	f.Helper()
	admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: node.httpClient, Token: node.identity.Secrets.AdminToken}, node.URL)
	f.waitUntil(30*time.Second, func() error {
		status, err := admin.GetStatus(f.Context(), &pb.GetStatusRequest{})
		match := acceptLossCommand.FindStringSubmatch(status.GetUnreadyReason())
		if match == nil {
			return errors.Join(err, fmt.Errorf("the unready reason %q names no command", status.GetUnreadyReason()))
		}
		_, err = admin.AcceptLoss(f.Context(), &pb.AcceptLossRequest{ServerNames: strings.Fields(match[1])})
		return err
	})
}

// P1, P4: every mirror that the server reaches after its rollback has the suspension, or it waits.
func TestSnapshotLosesNoMirroredSuspension(t *testing.T) {
	for name, test := range map[string]struct {
		serverCount int
		// stale misses the suspension, and unreachable is down at the start.
		stale, unreachable []int
	}{
		"the only mirror":            {2, nil, []int{1}},
		"both mirrors":               {3, nil, []int{1, 2}},
		"both that have it":          {5, []int{1}, []int{2, 3}},
		"one of the two that has it": {5, []int{1}, []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, test.serverCount, func(f *fixture) {
				home := f.Servers[serverA]
				time.Sleep(time.Second)
				f.requireNoError(home.CopyData(0))
				for _, server := range test.stale {
					f.Servers[server].CutPower()
				}
				f.suspendUser("suspended")
				home.CutPower()
				for _, server := range test.unreachable {
					f.Servers[server].CutPower()
				}
				for _, server := range test.stale {
					f.requireNoError(f.Servers[server].Start())
				}
				f.restartServer(serverA, restoreFirstCopy)
				f.waitUntil(10*time.Second, f.verifyWaitForMirror(test.unreachable[0]))
				f.requireThroughout(time.Minute, f.verifyWaitForMirror(test.unreachable[0]))
				for _, server := range test.unreachable {
					f.requireNoError(f.Servers[server].Start())
				}
				f.requireFirstDenialCount(1)
			})
		})
	}
}

// rollBackBesideIdleMirror rolls back A, and B, whose own log shows no loss. C has the only remaining copy of a suspension,
// and is down when A starts.
func (f *fixture) rollBackBesideIdleMirror(stopMirror func(*Server)) {
	home, mirror, others := f.Servers[serverA], f.Servers[serverB], f.Servers[serverC+1:]
	time.Sleep(5 * time.Second)
	f.requireNoError(home.CopyData(0))
	f.requireNoError(mirror.CopyData(0))
	for _, server := range others {
		server.Crash()
	}
	f.suspendUser("suspended")
	home.CutPower()
	for _, server := range others {
		f.requireNoError(server.Start())
	}
	stopMirror(mirror)
	f.requireNoError(restoreFirstCopy(mirror))
	f.requireNoError(mirror.Start())
	f.requireNoError(mirror.WaitUntilReady(20 * time.Second))
	f.Servers[serverC].Crash()
	f.restartServer(serverA, restoreFirstCopy)
	if home.WaitUntilReady(time.Minute) != nil {
		f.requireNoError(f.Servers[serverC].Start())
	}
	f.requireFirstDenialCount(1)
}

// P1, P4: a mirror's own recovery proves nothing about the copies that it holds.
func TestSnapshotOfAnIdleMirrorLosesNoSuspension(t *testing.T) {
	for _, serverCount := range []int{3, 5} {
		for name, stopMirror := range map[string]func(*Server){"reboot": (*Server).CutPower, "crash": (*Server).Crash} {
			t.Run(fmt.Sprint(serverCount, "/", name), func(t *testing.T) {
				simulateRoom(t, serverCount, func(f *fixture) { f.rollBackBesideIdleMirror(stopMirror) })
			})
		}
	}
}

// P6: the devices keep their memberships through the wait, however it ends.
func TestRebootWithoutMirrorsEndsNoMembership(t *testing.T) {
	for name, endWait := range map[string]func(*fixture){
		"a mirror returns":       func(f *fixture) { f.requireNoError(f.Servers[serverC].Start()) },
		"the operator overrides": func(f *fixture) { f.overrideWait(f.Servers[serverA]) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a, b := f.join(serverA, "a"), f.join(serverA, "b")
				f.Servers[serverB].CutPower()
				f.Servers[serverC].Crash()
				f.restartServer(serverA, nil)
				f.waitUntil(3*time.Second, f.verifyWaitForMirror(serverB))
				f.requireThroughout(2*time.Minute, f.verifyWaitForMirror(serverB))
				endWait(f)
				f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b))
				f.requireThroughout(30*time.Second, f.verifyCall(a, b))
				f.requireSameMembership(a, b)
			})
		})
	}
}

// P4: the marker shows a rollback that no mirror can show.
func TestRollbackWithoutARebootRevivesNoMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		home, departed, b := f.Servers[serverA], f.join(serverA, "departed"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(departed, b))
		f.cutServer(serverA)
		f.requireNoError(home.CopyData(0))
		departedID := departed.GetMembershipID()
		departed.disconnect()
		time.Sleep(limits.LeaseDelay + time.Second)
		home.Crash()
		f.requireNoError(restoreFirstCopy(home))
		f.requireNoError(home.Start())
		f.healAndRequireRejoin(departed, departedID, b)
	})
}
