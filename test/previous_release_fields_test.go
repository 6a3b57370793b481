package test

import (
	"strings"
	"testing"
)

// Release 0.3 drops an unknown field of a request, and would report success for the rest.
func TestPreviousReleaseIsNamedInsteadOfDroppingAField(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, buildPreviousRelease(t))
	roomID := north.runCommand("room", "create", "Stored", "--as", "alice")
	current := shell{t: t, directory: north.directory}

	current.expectFailure("room_version needs a later server than release 0.3", "room", "create", "Hall", "--room-version", "4", "--as", "alice")
	current.expectFailure("closes_call needs a later server than release 0.3", "room", "end", roomID, "--close", "--as", "alice")
	current.expectFailure("SetRoomSetting, as release 0.3 does", "room", "set", roomID, "send_level", "50", "--as", "alice")
	current.expectFailure("DiagnoseCall, as release 0.3 does", "call", "inspect", roomID)
	if rooms := north.runCommand("rooms"); strings.Contains(rooms, "Hall") {
		t.Errorf("a refused request has created a room:\n%s", rooms)
	}

	current.runCommand("room", "create", "Meeting", "--room-version", "3", "--as", "alice")
	current.runCommand("room", "end", roomID, "--as", "alice")
}
