package rooms

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/event"
)

// FindSponsor returns the account to which limits.HasShare charges a local guest, or "" for any other user. The guests of a
// deleted link share one name.
func (g *GuestRecords) FindSponsor(roomID, userID string) string {
	if !event.IsGuestUserID(userID) {
		return ""
	}
	return cmp.Or(g.FindLink(roomID, event.GetGuestLinkID(userID)).GetCreatorId(), "@")
}

// FindSponsor implements call.Host.
func (h CallHost) FindSponsor(roomID, userID string) string {
	return h.GuestRecords.FindSponsor(roomID, userID)
}
