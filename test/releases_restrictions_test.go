package test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/client"
)

func TestUnbannedGuestIsRefusedByNameWhenRelease04EntersItsCall(t *testing.T) {
	t.Parallel()
	north, south, roomID := startMixedHall(t)
	north.installRelease(executable)
	north.runCommand("room", "set", roomID, "guest_rule", "direct", "--as", "chair")
	url := north.runCommand("guest", "link", roomID, "--as", "chair")
	link, err := client.ParseGuestURL(url)
	requireSuccess(t, err)
	token := north.runCommand("guest", "redeem", url, "Guest", "--ca-file", "certificate.pem")
	north.joinWithToken(roomID, token, client.JoinOptions{})
	guestID := regexp.MustCompile(`@=guest-\S+`).FindString(north.runCommand("roster", roomID, "--as", "chair"))
	north.runCommand("room", "ban", roomID, guestID, "--as", "chair")
	north.runCommand("room", "unban", roomID, guestID, "--as", "chair")
	resident := shell{t: t, directory: t.TempDir(), environment: []string{
		"ROLLCALL_CA_FILE=" + north.resolvePath("certificate.pem"), "ROLLCALL_SERVER=" + link.ServerURL, "ROLLCALL_TOKEN=" + token,
	}}
	resident.runCommand("knock", "wait", roomID)
	guest := north.joinWithToken(roomID, token, client.JoinOptions{})

	south.joinAs(roomID, "member")
	waitUntil(t, convergenceLimit, func() error {
		if state := guest.GetState(); state.Phase != client.Ended || !strings.Contains(fmt.Sprint(state.Err), "runs release 0.4") {
			return fmt.Errorf("the guest has the state %+v, expected a refusal that names the release", state)
		}
		return nil
	})
}

func TestRelease04AppliesASilenceThatADemotedModeratorLifted(t *testing.T) {
	t.Parallel()
	north, south, roomID := startMixedHall(t)
	north.installRelease(executable)
	requireRestoredSilence(t, north, south, roomID)
}

// requireRestoredSilence has a moderator of north begin and lift the silence of a user of south, and demotes that moderator.
func requireRestoredSilence(t *testing.T, north, south *operator, roomID string) {
	const deputyID, speakerID = "@deputy:north.test", "@speaker:south.test"
	north.runCommand("room", "set", roomID, "send_level", "0", "--as", "chair")
	north.runCommand("room", "power", roomID, deputyID, "50", "--as", "chair")
	north.runCommand("room", "join", roomID, "--as", "deputy")
	south.joinAs(roomID, "speaker")
	north.waitForOutput(speakerID, "roster", roomID, "--as", "chair")
	north.runCommand("stage", "silence", roomID, speakerID, "--as", "deputy")
	north.runCommand("stage", "unsilence", roomID, speakerID, "--as", "deputy")
	north.runCommand("room", "power", roomID, deputyID, "0", "--as", "chair")
	north.runCommand("room", "set", roomID, "invite_level", "25", "--as", "chair")
	south.waitForOutput("invite_level 25", "room", "show", roomID, "--as", "speaker")
	waitUntil(t, convergenceLimit, func() error {
		northRoster, southRoster := north.waitForSuccess("roster", roomID, "--as", "chair"), south.waitForSuccess("roster", roomID, "--as", "speaker")
		if !strings.Contains(northRoster, "silenced") || !strings.Contains(southRoster, "silenced") {
			return fmt.Errorf("a roster lacks the silence:\n%s\n%s", northRoster, southRoster)
		}
		return nil
	})
}
