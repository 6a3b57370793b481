package grant

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
)

// The counts of a server's grants up to which it signs one for a single user. The rest of limits.MaxGrantCount is for peers that have
// not seen a grant superseded or expired, and for revocations for all users.
const (
	// maxSilenceCount applies to silences and liftings, which no request removes from the table.
	maxSilenceCount   = limits.MaxGrantCount / 2
	maxModeratorCount = limits.MaxGrantCount * 5 / 8
	maxOwnerCount     = limits.MaxGrantCount * 3 / 4
	// maxShareRatio bounds the grants of one moderator, as a multiple of the unused part of a limit.
	maxShareRatio = 4
)

// HasCapacity reports whether the server of senderID may sign another grant of that moderator for a single user.
func (t *Table) HasCapacity(senderID string, isOwner, changesSilence bool) bool {
	usedCount := t.Count(event.GetServerName(senderID))
	switch {
	case isOwner:
		return usedCount < maxOwnerCount
	case changesSilence:
		return t.countsBySender[senderID] < maxShareRatio*(maxSilenceCount-usedCount)
	}
	return t.countsBySender[senderID] < maxShareRatio*(maxModeratorCount-usedCount)
}
