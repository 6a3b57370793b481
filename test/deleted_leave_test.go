package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
)

func TestExportShowsTheEndOfAStayThatItsOriginHasDeleted(t *testing.T) {
	t.Parallel()
	servers, offsetFile := launchFederation(t, 3).Servers, filepath.Join(t.TempDir(), "offset")
	for index, dayCount := range []int{2, 0, 2} {
		restartWithConfig(t, servers[index], func(c *config.Config) { c.Retention.CallEventDays, c.Debug.WallClockOffsetFile = dayCount, offsetFile })
	}
	home, peer := servers[0], servers[1]
	exportUser := func(server *cluster.Server, user string) string {
		return newServerShell(t, server).runCommand("user", "export", home.FormatUserID(user), "--format", "json")
	}
	roomID := newServerShell(t, peer).runCommand("room", "create", "--public", "--as", "reader")
	newServerShell(t, home).runCommand("room", "join", roomID, "--as", "owner")
	call, err := newDevice(t, home, "alice", "phone").Join(newStepContext(t), roomID, client.JoinOptions{})
	requireSuccess(t, err)
	defer call.Close()
	waitUntil(t, stepTimeout, func() error { return checkContains(exportUser(peer, "alice"), "joined_at") })
	requireSuccess(t, peer.Stop())
	_, err = call.Leave(newStepContext(t))
	requireSuccess(t, err)
	leftAt := time.Now()
	waitUntil(t, stepTimeout, func() error {
		// The wall clock advances by one day each second.
		requireSuccess(t, atomicfile.Replace(offsetFile, fmt.Appendf(nil, "%dh", 24*int(time.Since(leftAt).Seconds())), 0o644))
		if export := exportUser(home, "alice"); strings.Contains(export, "joined_at") {
			return fmt.Errorf("the origin still has the stay: %s", export)
		}
		return nil
	})
	requireSuccess(t, peer.Restart(newStepContext(t)))
	visitCall(t, home, "later", roomID, "")
	waitUntil(t, stepTimeout, func() error { return checkContains(exportUser(peer, "later"), "leave_reason") })
	if export := exportUser(peer, "alice"); !strings.Contains(export, `"leave_reason": "unknown"`) || strings.Contains(export, "left_at") {
		t.Errorf("the peer exports %s, expected a stay that ended at an unknown time", export)
	}
	running, err := newDevice(t, home, "bob", "phone").Join(newStepContext(t), roomID, client.JoinOptions{})
	requireSuccess(t, err)
	defer running.Close()
	waitUntil(t, stepTimeout, func() error { return checkContains(exportUser(peer, "bob"), "joined_at") })
	token, err := peer.IssueToken("reader")
	requireSuccess(t, err)
	if history := newServerShell(t, peer).runCommand("history", roomID, "--token", token); strings.Count(history, ",unknown,") != 1 {
		t.Errorf("the peer's history is %s, expected one stay that ended at an unknown time", history)
	}
}
