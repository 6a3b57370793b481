//go:build knownissues

package simulation

import (
	"testing"
	"time"
)

func TestErasureCoversAnUndeliveredInvitation(t *testing.T) {
	simulateNotices(t, 0, func(f noticeFixture) {
		if !*omitsTrigger {
			f.cutServer(serverA)
		}
		f.chair.inviteUser(f.roomID, "Budget", f.ann)
		time.Sleep(time.Minute)
		f.eraseUser(f.ann)
		f.healNetwork()
		if listed, _ := f.ann.getList(); len(listed) > 0 {
			f.Errorf("an invitation from before the erasure is listed: %+v", listed)
		}
	})
}
