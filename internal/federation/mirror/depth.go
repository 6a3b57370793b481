package mirror

// A segment's depth exceeds that of every segment that was known when it began. A restore skips depths, so that the
// new branch of the log is also deeper than a branch that it has lost, whatever the clocks say.
const (
	restoreDepthGap = 1 << 20
	// acceptedLossDepthGap outweighs the restores that a lost branch may contain.
	acceptedLossDepthGap = 1 << 40
)

// GetRestoreEpoch returns a number that only a restore raises. Of two branches, the one with the higher number is the later.
func GetRestoreEpoch(depth uint64) uint64 { return depth / restoreDepthGap }

// GetDepth returns the greatest depth in the log, including that of the next Append. isAcknowledged says that a read quorum has
// records of this run, so that no other copy of the server reaches a write quorum without learning of it.
func (m *Mirror) GetDepth() (depth uint64, isAcknowledged bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	set, neededCount := m.getReadQuorum()
	isAcknowledged = countNames(set.ServerNames, func(name string) bool { return m.mirroredCounts[name] > 0 }) >= neededCount
	if m.log.current.RecordCount == 0 {
		return m.log.getNextDepth(), isAcknowledged
	}
	return max(m.log.currentHeader.depth, m.log.getNextDepth()-1), isAcknowledged
}

func (l *ownLog) getNextDepth() uint64 {
	depth := 1 + l.depthGap
	if len(l.earlier) > 0 {
		depth += l.earlier[len(l.earlier)-1].header.depth
	}
	return depth
}

// GetMirroredEpoch ranks two running copies of the server. It omits a restore until a mirror has acknowledged its branch, so a
// copy that was restored apart from the federation never outranks the live one.
func (m *Mirror) GetMirroredEpoch() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if countNames(m.targets, func(name string) bool { return m.mirroredCounts[name] > 0 }) == 0 {
		return m.stored.MirroredEpoch
	}
	return max(m.stored.MirroredEpoch, GetRestoreEpoch(m.log.currentHeader.depth))
}

// skipDepths ends a restore. The caller must hold r.mutex.
func (r *recovery) skipDepths() {
	r.log.depthGap = restoreDepthGap
	if len(r.abandoned) > 0 || r.allowsEmptyDatabase {
		r.log.depthGap = acceptedLossDepthGap
	}
}
