package account

// olderBranches has the histories that a replay has merged with a rule that follows a restore, but is not acknowledged.
// The union has that rule's depth, so it no longer shows which of its denials precede the restore. Each history has only its depth
// and its denials: its replaced IDs could fill maxReplacedIDCount, which replaces every denial with a lower ID.
type olderBranches map[accessKey][]accessHistory

// mergeHistories returns the union of current and replayed, in which replayed has also been applied to each older branch of key.
func (b olderBranches) mergeHistories(key accessKey, current, replayed accessHistory) accessHistory {
	for _, older := range b[key] {
		if hasRestoreBetween(older.logDepth, replayed.acknowledgedDepth) {
			replayed = replayed.mergeHistory(older)
		}
	}
	for _, pair := range [][2]accessHistory{{current, replayed}, {replayed, current}} {
		older, later := pair[0], pair[1]
		if len(older.denialIDs) > 0 && hasRestoreBetween(older.logDepth, later.logDepth) && !hasRestoreBetween(older.logDepth, later.acknowledgedDepth) {
			b[key] = append(b[key], accessHistory{logDepth: older.logDepth, denialIDs: older.denialIDs})
		}
	}
	return current.mergeHistory(replayed)
}
