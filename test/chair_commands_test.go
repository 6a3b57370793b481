package test

import (
	"strings"
	"testing"
)

func TestChairCommandsAcceptWhatTheyPrint(t *testing.T) {
	t.Parallel()
	server := launchFederation(t, 1).Servers[0]
	chair := newServerShell(t, server)
	roomID := chair.runCommand("room", "create", "Hall", "--room-version", "4", "--as", "chair")

	t.Run("the owner's level has a name", func(t *testing.T) {
		requireSuccess(t, checkContains(newServerShell(t, server).runCommand("room", "list", "--as", "chair"), "owner"))
	})
	t.Run("a link is revoked by its URL", func(t *testing.T) {
		chair := newServerShell(t, server)
		url := chair.runCommand("guest", "link", roomID, "--as", "chair")
		chair.runCommand("guest", "revoke", roomID, url, "--as", "chair")
		if links := chair.runCommand("guest", "links", roomID, "--as", "chair"); strings.Contains(links, url) && !strings.Contains(links, "revoked") {
			t.Errorf("the link is still valid:\n%s", links)
		}
	})
	t.Run("a link that no guest could use is refused", func(t *testing.T) {
		chair := newServerShell(t, server)
		chair.expectFailure("--public-url: ", "guest", "link", roomID, "--public-url", "city.example", "--as", "chair")
		chair.expectFailure("loopback host only", "guest", "link", roomID, "--public-url", "http://city.example", "--as", "chair")
		requireSuccess(t, checkContains(chair.runCommand("guest", "link", roomID, "--public-url", "https://city.example/", "--as", "chair"), "https://city.example/#room="))
	})
}
