package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

// startMixedHall returns a public room of version 4 on two servers of release 0.4, which north's user chair owns.
func startMixedHall(t *testing.T) (north, south *operator, roomID string) {
	north, south = startTwoOperators(t, buildPreviousRelease(t))
	return north, south, north.runCommand("room", "create", "--public", "--room-version", "4", "--as", "chair")
}

// The server of release 0.4 gets the demotion together with its reversal, and writes no leave.
func TestReversedExclusionSplitsNoRosterBesideRelease04(t *testing.T) {
	t.Parallel()
	north, south, roomID := startMixedHall(t)
	const memberID = "@member:south.test"
	north.installRelease(executable)
	north.runCommand("room", "power", roomID, memberID, "50", "--as", "chair")
	north.runCommand("room", "set", roomID, "join_call_level", "50", "--as", "chair")
	north.joinAs(roomID, "chair")
	south.joinAs(roomID, "member")
	north.waitForOutput(memberID, "roster", roomID, "--as", "chair")

	south.process.Kill()
	north.runCommand("room", "power", roomID, memberID, "0", "--as", "chair")
	north.runCommand("room", "power", roomID, memberID, "50", "--as", "chair")
	requireSuccess(t, south.process.Start())
	south.waitUntilReady()
	time.Sleep(3 * time.Second)
	waitUntil(t, convergenceLimit, func() error {
		northRoster, southRoster := north.waitForSuccess("roster", roomID, "--as", "chair"), south.waitForSuccess("roster", roomID, "--as", "member")
		if strings.Contains(northRoster, memberID) != strings.Contains(southRoster, memberID) {
			return fmt.Errorf("the rosters differ:\n%s\n%s", northRoster, southRoster)
		}
		return nil
	})
}

func TestLinkAndFloorOfRelease04EndForGoodAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	north, south, roomID := startMixedHall(t)
	const deputyID, speakerID = "@deputy:north.test", "@speaker:south.test"
	north.runCommand("room", "set", roomID, "send_level", "50", "--as", "chair")
	north.runCommand("room", "power", roomID, deputyID, "50", "--as", "chair")
	north.runCommand("room", "join", roomID, "--as", "deputy")
	south.joinAs(roomID, "speaker")
	north.waitForOutput(speakerID, "roster", roomID, "--as", "chair")
	north.runCommand("stage", "give", roomID, speakerID, "--as", "deputy")
	south.waitForOutput("floor", "roster", roomID, "--as", "speaker")
	endedURL, keptURL := north.runCommand("guest", "link", roomID, "--as", "deputy"), north.runCommand("guest", "link", roomID, "--as", "chair")

	north.installRelease(executable)
	resident := shell{t: t, directory: t.TempDir(), environment: []string{"ROLLCALL_CA_FILE=" + north.resolvePath("certificate.pem")}}
	resident.runCommand("guest", "redeem", endedURL, "Early")
	north.runCommand("room", "power", roomID, deputyID, "0", "--as", "chair")
	north.runCommand("room", "power", roomID, deputyID, "50", "--as", "chair")
	north.runCommand("room", "set", roomID, "invite_level", "25", "--as", "chair")
	south.waitForOutput("invite_level 25", "room", "show", roomID, "--as", "speaker")
	south.waitForOutput("audience", "roster", roomID, "--as", "speaker")
	for _, installed := range []string{buildPreviousRelease(t), executable} {
		north.installRelease(installed)
		resident.expectFailure("was revoked", "guest", "redeem", endedURL, "Late")
		resident.runCommand("guest", "redeem", keptURL, "Late")
	}
}

func TestPromotionReturnsNoFloorThatRelease04HasGiven(t *testing.T) {
	t.Parallel()
	north, south, roomID := startMixedHall(t)
	const deputyID, speakerID = "@deputy:south.test", "@speaker:south.test"
	north.installRelease(executable)
	north.runCommand("room", "set", roomID, "send_level", "50", "--as", "chair")
	north.runCommand("room", "power", roomID, deputyID, "50", "--as", "chair")
	south.runCommand("room", "join", roomID, "--as", "deputy")
	south.joinAs(roomID, "speaker")
	south.runCommand("stage", "give", roomID, speakerID, "--as", "deputy")
	north.waitForOutput("floor", "roster", roomID, "--as", "chair")

	north.runCommand("room", "power", roomID, deputyID, "0", "--as", "chair")
	north.runCommand("room", "power", roomID, deputyID, "50", "--as", "chair")
	north.runCommand("room", "set", roomID, "invite_level", "25", "--as", "chair")
	south.waitForOutput("invite_level 25", "room", "show", roomID, "--as", "speaker")
	north.waitForOutput("audience", "roster", roomID, "--as", "chair")
	south.waitForOutput("audience", "roster", roomID, "--as", "speaker")
}

// joinAs keeps a device of user in the call until the test ends.
func (o *operator) joinAs(roomID, user string) {
	o.t.Helper()
	o.joinWithToken(roomID, o.runCommand("token", user), client.JoinOptions{})
}
