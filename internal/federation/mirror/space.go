package mirror

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The old log stays until its snapshot is complete, so a compaction needs space for both. This file postpones one
// that would fill the disk, or the quota of the only mirror that can acknowledge records.

const (
	// maxRewriteSize is how much of a new snapshot the store rewrites at once, and so holds twice.
	maxRewriteSize    = 32 << 20
	spacePollInterval = time.Second
	// minQuota is the least value of limits.mirror_quota_mib.
	minQuota = 1 << 20
	// spaceTimeout ends the wait for space, so that the caller can delete more and try a smaller snapshot.
	spaceTimeout = 10 * time.Minute
)

// CheckCompaction returns why a compaction of the log is postponed, or nil.
func (m *Mirror) CheckCompaction() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.spaceError
}

// waitForSpace returns nil once there is space for a snapshot of at most maxSize bytes. It calls measureSize, which
// reads the whole log, only if maxSize does not fit.
func (m *Mirror) waitForSpace(ctx context.Context, maxSize uint64, measureSize func() (uint64, error)) (err error) {
	size := maxSize
	if m.checkSpace(size) != nil {
		if size, err = measureSize(); err != nil {
			return err
		}
	}
	for elapsed := time.Duration(0); ; elapsed += spacePollInterval {
		cause := m.checkSpace(size)
		m.mutex.Lock()
		m.spaceError = cause
		m.mutex.Unlock()
		if cause == nil {
			return nil
		}
		if elapsed >= spaceTimeout {
			return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "%v", cause)
		}
		if err := m.options.Clock.Sleep(ctx, spacePollInterval); err != nil {
			return err
		}
	}
}

func (m *Mirror) checkSpace(snapshotSize uint64) error {
	if err := m.checkDiskSpace(snapshotSize + min(snapshotSize, maxRewriteSize)); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	linked := slices.DeleteFunc(slices.Clone(m.chosen), func(name string) bool { return m.sessions[name] == nil })
	// Another snapshot could leave each mirror with records that the other lacks, and neither could then be emptied.
	for _, name := range linked {
		if len(m.chosen) > 1 && m.log.needsRefill(&m.sessions[name].push, m.acknowledged[name]) {
			return fmt.Errorf("erasures and retention wait for a compaction of the log, which waits until %s is emptied and refilled; "+
				"that needs another linked mirror, or a higher mirror_quota_mib there", name)
		}
	}
	switch len(linked) {
	case 0:
		// Any of them may return first, and be the only one.
		for _, name := range m.chosen {
			if err := checkQuota(name, m.quotas[name], m.log.getSize()+snapshotSize, "a mirror that is not linked"); err != nil {
				return err
			}
		}
	case 1:
		// A mirror that refuses records already has no acknowledgement to lose.
		if state := m.sessions[linked[0]].push; state.stopReason == "" {
			return checkQuota(linked[0], m.quotas[linked[0]], max(state.heldSize, m.log.getSize())+snapshotSize, "the only linked mirror")
		}
	}
	return nil // Several mirrors that run out of quota are emptied and refilled in turn.
}

// checkQuota returns an error unless the mirror name is known to accept neededSize bytes. quota is zero if it is unknown.
func checkQuota(name string, quota, neededSize uint64, description string) error {
	if neededSize <= cmp.Or(quota, minQuota) {
		return nil
	}
	remedy := fmt.Sprintf("ask its operator to raise mirror_quota_mib from %d", quota>>20)
	if quota == 0 {
		remedy = "it has not stated its quota since this start"
	}
	return fmt.Errorf("erasures and retention wait for a compaction of the log, which needs %d MiB on %s, %s; %s", roundUpToMiB(neededSize), name, description, remedy)
}

// checkDiskSpace returns an error unless store.MinFreeSize remains after size more bytes.
func (m *Mirror) checkDiskSpace(size uint64) error {
	if freeSize, isKnown := m.options.Store.GetFreeSize(); isKnown && freeSize < size+store.MinFreeSize {
		return fmt.Errorf("erasures and retention wait for a compaction of the log, which needs %d MiB of free space; data_directory has %d MiB",
			roundUpToMiB(size+store.MinFreeSize), freeSize>>20)
	}
	return nil
}

func roundUpToMiB(size uint64) uint64 { return (size + 1<<20 - 1) >> 20 }
