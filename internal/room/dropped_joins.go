package room

// maxTracedEventCount bounds the dropped events that isRevokedAtLevel visits for one moderator's event. A longer
// chain counts as revoked.
const maxTracedEventCount = 32

// keepsAuthority reports whether the power event checked may rely on its sender's join, even if that is dropped. Otherwise
// a backdated lock, which drops the join of a higher moderator, would drop that moderator's bans too. auth has the kept events.
func (r *resolution) keepsAuthority(checked *checkedEvent, auth authInputs, awaited *dependencies) bool {
	switch membership := *r.nodes.At(auth[inputSender]); {
	case !membership.isPowerEvent() || len(awaited.ancestors) > 0 || r.isPromotedAfterJoin(checked, auth):
		return true
	case membership.getMembership() == membershipBan:
		return false
	}
	// The sender was removed, and its return is dropped.
	remainingCount := maxTracedEventCount
	traced := dependencies{ignoredGrants: awaited.ignoredGrants}
	if r.isRevokedAtLevel(checked.auth[inputSender], r.readSenderLevel(r.nodes.At(checked.index)), &remainingCount, &traced) {
		return false
	}
	awaited.concurrent, awaited.ancestors = append(awaited.concurrent, traced.concurrent...), traced.ancestors
	awaited.grants = append(awaited.grants, traced.grants...)
	return true
}

// isRevokedAtLevel reports whether a moderator of at least level has revoked index, or a dropped event that gave it its permission.
func (r *resolution) isRevokedAtLevel(index nodeIndex, level int64, remainingCount *int, awaited *dependencies) bool {
	if status := r.getStatus(index); status != statusDropped {
		if status == statusUndecided {
			awaited.ancestors = append(awaited.ancestors, index)
		}
		return false
	}
	if *remainingCount--; *remainingCount < 0 {
		return true
	}
	checked := r.newCheckedEvent(index)
	checked.isSettled, checked.minRevokerLevel = r.upgrades.isSettled(index), level
	for role, key := range checked.keys {
		if key != noKey && (checked.isRevocableBy(role) && r.isRevoked(&checked, role, awaited) || r.isRevokedAtLevel(checked.auth[role], level, remainingCount, awaited)) {
			return true
		}
	}
	return false
}
