package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
)

// acceptLossOfWrites runs write while only servers[1] mirrors servers[0]. It then stops that mirror, and restores
// servers[0] from servers[2] alone.
func acceptLossOfWrites(t *testing.T, servers []*cluster.Server, write func()) {
	home, holder, other := servers[0], servers[1], servers[2]
	operator := newServerShell(t, home)
	operator.waitForOutput(other.Name+" true 0", "status")
	other.Kill()
	write()
	operator.waitForOutput(holder.Name+" true 0", "status")
	holder.Kill()
	home.Kill()
	requireSuccess(t, os.RemoveAll(home.Config.DataDirectory))
	requireSuccess(t, other.Start())
	requireSuccess(t, home.Start())
	waitUntil(t, stepTimeout, func() error {
		_, _ = operator.tryCommand("accept-loss", holder.Name) // It fails until the server waits for that mirror.
		_, err := operator.tryCommand("user", "suspensions")
		return err
	})
}

func TestLateMirrorEnforcesOnlyTheOutcomeOfItsRecords(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	home := servers[0]
	operator, userID, suspendedID := newServerShell(t, home), home.FormatUserID("zoe"), home.FormatUserID("suspended")
	roomID := operator.runCommand("room", "create", "--public", "--as", "owner")
	operator.runCommand("room", "join", roomID, "--as", "zoe")
	operator.runCommand("room", "join", roomID, "--as", "suspended")
	acceptLossOfWrites(t, servers, func() {
		operator.runCommand("room", "ban", roomID, userID, "--as", "owner")
		operator.runCommand("user", "suspend", userID)
		requireSuccess(t, home.Restart(newStepContext(t))) // The reversals are in another segment.
		operator.runCommand("user", "reinstate", userID)
		operator.runCommand("room", "unban", roomID, userID, "--as", "owner")
		operator.runCommand("room", "join", roomID, "--as", "zoe")
		operator.runCommand("user", "suspend", suspendedID)
	})
	call := startMonitoredCall(t, roomID)
	call.addDevice(home, "owner", "phone")
	call.addDevice(home, "zoe", "laptop")
	requireSuccess(t, servers[1].Start())
	operator.waitForOutput(suspendedID, "user", "suspensions")
	call.monitorFor(2 * time.Second)
}

// S5. Either the restored disk gets the lost rules at its next start, or a new disk gets both branches.
func TestDecisionAfterAnAcceptedLossOutlastsTheLostOnes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isDenied, isDiskLostAgain bool }{{false, false}, {false, true}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			servers := launchFederation(t, 3).Servers
			home := servers[0]
			operator, userID := newServerShell(t, home), home.FormatUserID("zoe")
			decide := func(isDenied bool) {
				if operator.runCommand("user", "suspend", userID); !isDenied {
					operator.runCommand("user", "reinstate", userID)
				}
			}
			operator.runCommand("room", "create", "--as", "zoe")
			acceptLossOfWrites(t, servers, func() {
				setClockOffset(t, home, 8*time.Hour)
				decide(!test.isDenied)
				setClockOffset(t, home, 0)
			})
			decide(test.isDenied)
			operator.waitForOutput(servers[2].Name+" true 0", "status")
			home.Kill()
			if test.isDiskLostAgain {
				requireSuccess(t, os.RemoveAll(home.Config.DataDirectory))
			}
			requireSuccess(t, servers[1].Restart(newStepContext(t)))
			requireSuccess(t, home.Restart(newStepContext(t)))
			operator.waitForOutput(servers[1].Name+" true 0", "status")
			if output := operator.runCommand("user", "suspensions"); strings.Contains(output, userID) != test.isDenied {
				t.Errorf("the suspensions are %q, expected the presence of %s to be %t", output, userID, test.isDenied)
			}
		})
	}
}
