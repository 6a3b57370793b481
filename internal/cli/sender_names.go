package cli

import (
	"cmp"
	"fmt"
	"iter"
	"sync"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
)

// senderNames has the user IDs of the present members, and of at least the last limits.MaxCallSize that left, whose
// frames can arrive after their leaves. It is safe for concurrent use.
type senderNames struct {
	mutex sync.Mutex // guards the fields below
	// departed replaces olderDeparted when it is full.
	present, departed, olderDeparted map[client.MembershipID]string
}

func newSenderNames() *senderNames {
	return &senderNames{present: map[client.MembershipID]string{}, departed: map[client.MembershipID]string{}}
}

// recordChanges returns when changes ends.
func (n *senderNames) recordChanges(changes iter.Seq[client.RosterChange]) {
	for change := range changes {
		n.mutex.Lock()
		switch change.Kind {
		case client.MemberAdded:
			n.present[change.Member.ID] = change.Member.UserID
		case client.MemberRemoved:
			n.recordDeparture(change.Member.ID, change.Member.UserID)
		case client.RosterReset:
			for id, userID := range n.present {
				n.recordDeparture(id, userID)
			}
		}
		n.mutex.Unlock()
	}
}

func (n *senderNames) recordDeparture(id client.MembershipID, userID string) {
	if len(n.departed) >= limits.MaxCallSize {
		n.olderDeparted, n.departed = n.departed, map[client.MembershipID]string{}
	}
	n.departed[id] = userID
	delete(n.present, id)
}

// getName returns the user ID of sender, or a prefix of sender in hex if that is unknown.
func (n *senderNames) getName(sender client.MembershipID) string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return cmp.Or(n.present[sender], n.departed[sender], n.olderDeparted[sender], fmt.Sprintf("%.8x", sender[:]))
}
