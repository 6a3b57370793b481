package mirror

import (
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant: if a disk lacks a record that a write quorum has acknowledged, then every read quorum of the mirror set on
// that disk has a copy with that record. Two rules keep it through a change of the directory:
//
//   - A set and its directory version are synced before the first push under that version.
//   - Receipts also need a write quorum of each earlier set, until such a quorum has copies of a later version. A start
//     counts no copy whose version is later than that of its own set.

// getWriteQuorum returns how many of mirrorCount mirrors must acknowledge a record for a quorum receipt.
func getWriteQuorum(mirrorCount int) int { return min(2, mirrorCount) }

func countNames(names []string, isCounted func(name string) bool) (count int) {
	for _, name := range names {
		if isCounted(name) {
			count++
		}
	}
	return count
}

// hasWriteQuorum needs no revoked member of set, which no start hears either.
func (m *Mirror) hasWriteQuorum(set *pb.MirrorSet, isCounted func(name string) bool) bool {
	active := m.listActive(set.ServerNames)
	return countNames(active, isCounted) >= min(getWriteQuorum(len(set.ServerNames)), len(active))
}

func (m *Mirror) listActive(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !m.chosenFrom.IsActive(name) })
}

// getReadQuorum returns the mirrors of the runs that may have followed this disk, and how many of them intersect every
// write quorum. The caller must hold m.mutex.
func (m *Mirror) getReadQuorum() (_ *pb.MirrorSet, count int) {
	if sets := m.stored.Sets; len(sets) > 0 {
		set := sets[len(sets)-1]
		return set, len(set.ServerNames) - getWriteQuorum(len(set.ServerNames)) + 1
	}
	if len(m.log.earlier) == 0 {
		return &pb.MirrorSet{}, 1 // The disk precedes the first start, so no quorum is known.
	}
	// Release 0.3 stored no set. It had two mirrors, and every receipt needed one.
	names := m.chosen[:min(2, len(m.chosen))]
	return &pb.MirrorSet{ServerNames: names, DirectoryVersion: math.MaxUint64}, max(1, len(names))
}

// listAwaitedServers returns the servers for which the start waits, and how many of them it needs.
// The caller must hold m.mutex.
func (m *Mirror) listAwaitedServers() (names []string, neededCount int) {
	holders := m.listUnheardHolders()
	switch {
	case m.needsRestore || len(holders) == 0:
		return holders, len(holders)
	case m.isDiskVerified || m.isRecovered():
		return nil, 0
	}
	set, neededCount := m.getReadQuorum()
	for _, name := range m.listActive(set.ServerNames) {
		_, isHeard := m.heard[name]
		version, isProven := m.provenVersions[name]
		switch {
		case m.abandoned[name] || isProven && version <= set.DirectoryVersion:
			neededCount--
		case !isHeard:
			names = append(names, name)
		}
	}
	switch {
	case neededCount <= 0:
		return nil, 0
	case neededCount <= len(names):
		return names, neededCount
	default:
		return holders, len(holders)
	}
}

// updateTargets sets m.targets. The caller must hold m.mutex.
func (m *Mirror) updateTargets() {
	m.targets = slices.Clone(m.chosen)
	for _, set := range m.stored.Sets {
		for _, name := range m.listActive(set.ServerNames) {
			if !slices.Contains(m.targets, name) {
				m.targets = append(m.targets, name)
			}
		}
	}
}

// hasStoredSet reports whether pushes may name the present directory. The caller must hold m.mutex.
func (m *Mirror) hasStoredSet() bool {
	sets := m.stored.Sets
	return len(sets) > 0 && sets[len(sets)-1].DirectoryVersion == m.chosenFrom.GetVersion()
}

// listRequiredSets returns the sets of which receipts need a write quorum, the present one last. The caller must hold m.mutex.
func (m *Mirror) listRequiredSets() []*pb.MirrorSet {
	sets := slices.DeleteFunc(slices.Clone(m.stored.Sets), func(set *pb.MirrorSet) bool {
		return slices.Equal(set.ServerNames, m.chosen) ||
			m.hasWriteQuorum(set, func(name string) bool { return m.copyVersions[name] > set.DirectoryVersion })
	})
	return append(sets, &pb.MirrorSet{ServerNames: m.chosen, DirectoryVersion: m.chosenFrom.GetVersion()})
}

// storeState keeps m.stored current once recovery has ended.
func (m *Mirror) storeState() error {
	epoch := m.GetMirroredEpoch()
	m.mutex.Lock()
	state := &pb.MirrorState{Sets: m.listRequiredSets(), SilentSinceElapsedUs: m.listLongSilences(), MirroredEpoch: epoch}
	needsWrite := m.isRecovered() && !proto.Equal(state, m.stored)
	m.mutex.Unlock()
	if !needsWrite {
		return nil
	}
	batch := m.options.Store.NewBatch()
	batch.PutMirrorState(wire.Encode(state))
	if err := errors.Join(m.options.Store.Apply(batch), m.options.Store.Sync()); err != nil {
		return err
	}
	m.mutex.Lock()
	m.stored = state
	m.updateTargets()
	m.mutex.Unlock()
	m.pushSignal.raise()
	m.notifySignal.raise()
	return nil
}
