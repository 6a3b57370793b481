//go:build knownissues

package room

import "testing"

// Key 1 of the moderator's server comes from a plain rotation.
func TestRetirementByABannedModeratorLiftsNoEarlierBan(t *testing.T) {
	f := newFixtureOfVersion(t, 4)
	f.KeyOrder = ascendingKeyOrder{}
	parentID := f.send(setName(creator, "before the ban"))
	f.send(ban(moderator, member))
	f.send(ban(creator, moderator))
	f.expectMembership(moderator, membershipBan)
	f.sendAt(retireKeys(moderator, 1), parentID)
	f.expectMembership(member, membershipBan)
}
