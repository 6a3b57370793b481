package edge

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// listing is one stay of a member in a view, which is the whole roster or its summary.
type listing struct {
	handle    uint32
	isRemoved bool
	// encoded is the Member, or the Removal once isRemoved.
	encoded []byte
	// The versions of the room that added the listing, changed its origin, and last changed it in any way.
	addedVersion, movedVersion, version uint64
}

type change struct {
	listing   *listing
	version   uint64
	changedAt clock.Time
}

// changeLog has the recent changes of one view, from which deltas are encoded.
type changeLog struct {
	// changes has those after oldestVersion, in order.
	changes       []change
	oldestVersion uint64
	// lastAddedVersion is the last version that added a member.
	lastAddedVersion uint64
}

func (l *changeLog) recordChange(changed *listing, version uint64, now clock.Time) {
	if changed.version != version { // A delta must not list a member twice.
		l.changes = append(l.changes, change{listing: changed, version: version, changedAt: now})
	}
	changed.version = version
}

// listChanges returns the changes after version.
func (l *changeLog) listChanges(version uint64) []change {
	start, _ := slices.BinarySearchFunc(l.changes, version+1, func(logged change, version uint64) int { return cmp.Compare(logged.version, version) })
	return l.changes[start:]
}

// dropOldChanges drops the changes that no device can ask for, which without hasReader is all.
func (l *changeLog) dropOldChanges(hasReader bool, now clock.Time) {
	for len(l.changes) > 0 && (!hasReader || len(l.changes) > maxChangeCount || now.Sub(l.changes[0].changedAt) > changeRetention) {
		l.oldestVersion = max(l.oldestVersion, l.changes[0].version)
		l.changes[0].listing, l.changes = nil, l.changes[1:]
	}
	if len(l.changes) == 0 {
		l.changes = nil
	}
}
