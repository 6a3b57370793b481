package limits

// Invariant: no account, with the guests of its links, uses up a shared limit. That account is the guests' sponsor.
// See journal/decisions/interfaces/shares.md.

// shareFactor is how many times the free remainder of a limit one sponsor may hold.
const shareFactor = 4

// HasShare reports whether a sponsor that holds heldCount of the usedCount units of limit may take another.
func HasShare(heldCount, usedCount, limit int) bool { return heldCount < shareFactor*(limit-usedCount) }

// GetShare returns the part of limit that a sponsor gets while nobody else uses any.
func GetShare(limit int) int { return limit * shareFactor / (shareFactor + 1) }

// HasGuestDeviceShare is HasShare for a guest's device. It keeps the last tenth of maxDeviceCount for accounts. A rejoin needs no
// share, and may use half of that tenth.
func HasGuestDeviceShare(heldCount, usedCount, maxDeviceCount int, isRejoin bool) bool {
	if isRejoin {
		return usedCount < maxDeviceCount-maxDeviceCount/20
	}
	return HasShare(heldCount, usedCount, maxDeviceCount-maxDeviceCount/10)
}
