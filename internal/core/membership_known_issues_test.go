//go:build knownissues

package core

import (
	"testing"

	"github.com/rollcall/rollcall/internal/core/requests"
)

func TestInviteByANonModeratorDoesNotRevealAJoinedUser(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		r.enterRoom("@stayed:a")
		must(r.changeMember("@member:a", "@stranger:a", requests.ActionInvite))
		if _, err := r.changeMember("@member:a", "@stayed:a", requests.ActionInvite); err != nil {
			t.Errorf("the invite of a joined user returned %v, and that of a stranger a receipt", err)
		}
	})
}
