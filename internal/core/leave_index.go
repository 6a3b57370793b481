package core

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/stream"
)

const (
	// maxLeaveScanCount bounds the stored events of one stream that a leaveIndex covers.
	maxLeaveScanCount = 16384
	// leaveScanStepCount is the number of sequence numbers that one turn scans.
	leaveScanStepCount = 512
	// maxEndedPrefixCount bounds the leaves of one device. A rejoin names an older membership if its device missed the last ones.
	maxEndedPrefixCount = 16
)

// leaveIndex has the recent call leaves of one remote server in one room. The first device removal that needs it creates it, and
// later ones share it. Stored events are scanned in steps, and new ones are added as they are applied.
type leaveIndex struct {
	// leaves has the leaves by the prefix of their device key, oldest first.
	leaves map[uint64][]indexedLeave
	// pendingScans is empty once the index is complete.
	pendingScans []leaveScan
	// scannedAt is the time of the last step. The index is dropped idleTimeout later, which bounds its size.
	scannedAt clock.Time
}

type indexedLeave struct {
	createdAtMs      int64
	membershipPrefix uint64
}

type leaveScan struct {
	stream    event.Stream
	remaining stream.Range
}

// addEvent ignores an event that is no call leave, and does nothing if index is nil.
func (index *leaveIndex) addEvent(added *event.Event) {
	content := added.Body.GetCallLeave()
	if index == nil || content == nil {
		return
	}
	key := call.ComputeDeviceKey(added.RoomID, added.Body.Sender, content.DeviceId).GetPrefix()
	leaves, leave := index.leaves[key], indexedLeave{added.Body.CreatedAtMs, added.MembershipID.GetPrefix()}
	if !slices.Contains(leaves, leave) {
		leaves = append(leaves, leave)
		slices.SortStableFunc(leaves, func(a, b indexedLeave) int { return cmp.Compare(a.createdAtMs, b.createdAtMs) })
		index.leaves[key] = leaves[max(len(leaves)-maxEndedPrefixCount, 0):]
	}
}

func (r roomState) ListEndedPrefixes(userID, deviceID string) (prefixes []uint64, isComplete bool) {
	serverName := event.GetServerName(userID)
	if r.leaveIndexes[serverName] == nil {
		r.createLeaveIndex(serverName)
		r.AdvanceLeaveIndex(serverName)
	}
	index := r.leaveIndexes[serverName]
	for _, leave := range index.leaves[call.ComputeDeviceKey(r.ID, userID, deviceID).GetPrefix()] {
		prefixes = append(prefixes, leave.membershipPrefix)
	}
	return prefixes, len(index.pendingScans) == 0
}

func (r *room) createLeaveIndex(serverName string) {
	index := &leaveIndex{leaves: make(map[uint64][]indexedLeave), scannedAt: r.engine.now}
	for _, position := range r.FindOrigin(serverName).Streams {
		if position.Stream.Class == event.ClassCall && position.Highest > 0 {
			first := max(position.Highest, maxLeaveScanCount) - maxLeaveScanCount + 1
			index.pendingScans = append(index.pendingScans, leaveScan{position.Stream, stream.Range{First: first, Last: position.Highest}})
		}
	}
	if r.leaveIndexes == nil {
		r.leaveIndexes = make(map[string]*leaveIndex)
	}
	r.leaveIndexes[serverName] = index
}

func (r roomState) AdvanceLeaveIndex(serverName string) (isPending bool) {
	index := r.leaveIndexes[serverName]
	if index == nil {
		return false
	}
	for budget := uint64(leaveScanStepCount); budget > 0 && len(index.pendingScans) > 0; {
		scan := &index.pendingScans[0]
		count := min(scan.remaining.Last-scan.remaining.First+1, budget)
		step := stream.Range{First: scan.remaining.First, Last: scan.remaining.First + count - 1}
		r.engine.checkStore(r.engine.getStore().ScanEventRange(r.hash, scan.stream, step, index.addEvent))
		budget, scan.remaining.First, index.scannedAt = budget-count, step.Last+1, r.engine.now
		if step.Last == scan.remaining.Last {
			index.pendingScans = index.pendingScans[1:]
		}
	}
	return len(index.pendingScans) > 0
}

func (r *room) expireLeaveIndexes() {
	for serverName, index := range r.leaveIndexes {
		if r.engine.now.Sub(index.scannedAt) >= idleTimeout {
			delete(r.leaveIndexes, serverName)
		}
	}
}
