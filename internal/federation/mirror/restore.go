package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
)

// One mirror suffices for a join's receipt, so a server whose database is missing or old must hear every server that
// may have been the only one to acknowledge a record. This file decides which servers those are.

// ErrOldDisk ends a run that learns only after its recovery that its disk is old, and that has not heard every
// mirror. The next run waits for them.
var ErrOldDisk = errors.New("the database lacks records of earlier runs, and a mirror that may hold more of them has not answered")

// heardCopy describes a peer's copy of the log, all of which is in the store.
type heardCopy struct {
	copyFlags
	directoryVersion uint64
}

// isProven reports whether the copy has every record that its mirror has acknowledged. A copy that was never filled may
// have been released, or lost with its mirror's disk.
func (c heardCopy) isProven() bool { return (c.isComplete || c.directoryVersion > 0) && !c.mayBeOld }

// recordHeardCopies adds the linked peers whose records are all in the store to m.heard. The caller must hold
// m.mutex.
func (m *Mirror) recordHeardCopies() {
	for name, s := range m.sessions {
		if m.isDrained(s) {
			m.heard[name] = s.source.listedCopy
			if s.source.listedCopy.isProven() {
				m.provenVersions[name] = s.source.listedCopy.directoryVersion
			}
		}
	}
}

// listUnheardHolders returns the servers that may hold an acknowledged record which the store lacks. It names the
// mirrors first, because their copies usually rule out the other servers. The caller must hold m.mutex.
func (m *Mirror) listUnheardHolders() []string {
	isResolved := func(name string) bool {
		_, isHeard := m.heard[name]
		return isHeard || m.abandoned[name]
	}
	unheard := slices.DeleteFunc(slices.Clone(m.chosen), isResolved)
	if len(unheard) > 0 || m.areFormerMirrorsCovered() {
		return unheard
	}
	return slices.DeleteFunc(listPeers(m.chosenFrom, m.options.ServerName), isResolved)
}

// areFormerMirrorsCovered reports whether the heard copies have every record that a former mirror acknowledged.
// The caller must hold m.mutex.
func (m *Mirror) areFormerMirrorsCovered() bool {
	if m.chosenFrom.GetVersion() == 1 {
		return true // The first directory has had no other mirrors.
	}
	completeCount := 0
	for _, name := range m.chosen {
		heard := m.heard[name]
		if heard.directoryVersion == m.chosenFrom.GetVersion() {
			return true
		}
		if heard.isComplete || heard.directoryVersion > 0 {
			completeCount++
		}
	}
	// An unrevoked server stops being a mirror only when another is added before it. So one of the present mirrors
	// was added, and thus filled, after the last acknowledgement of any unrevoked former mirror.
	return completeCount == len(m.chosen)
}

// recordPossibleLoss adds a loss of records to batch at the end of a restore, unless every mirror has a complete copy.
// Only that rules out a later run of the original of a moved store. Every other restore has recorded its loss before.
func (m *Mirror) recordPossibleLoss(batch *store.Batch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.chosen) == 0 || len(m.abandoned) > 0 || m.hasIncompleteCopy() {
		m.hasLostRecords = true
		m.RecordLoss(batch)
	}
}

// hasIncompleteCopy reports whether a mirror has not stated that its copy is complete. The caller must hold m.mutex.
func (m *Mirror) hasIncompleteCopy() bool {
	return slices.ContainsFunc(m.chosen, func(name string) bool { return !m.heard[name].isComplete })
}

// isAwaitingCompleteCopies reports whether a moved store that has heard every holder should still wait before
// recordPossibleLoss. A mirror that has just started calls its copy complete only after hasCheckedDisk. The caller must
// hold r.mutex.
func (r *recovery) isAwaitingCompleteCopies() bool {
	now := r.options.Clock.Now()
	if r.heardAllAt == 0 {
		r.heardAllAt = now
		r.syncSignal.raise()
	}
	return !r.hasLostRecords && len(r.abandoned) == 0 && r.hasIncompleteCopy() && now.Sub(r.heardAllAt) < inventoryTimeout
}

// hasCheckedDisk reports whether recovery has had every answer that could show this server's disk to be old. It excludes the
// wait of isAwaitingCompleteCopies, or two moved servers would wait for each other. The caller must hold m.mutex.
func (m *Mirror) hasCheckedDisk() bool { return m.isRecovered() || m.heardAllAt != 0 }

// listSilentHolders returns the unheard holders that are not serving their copies, or have taken over timeout for a
// chunk. The caller must hold m.mutex.
func (m *Mirror) listSilentHolders(timeout time.Duration) []string {
	return slices.DeleteFunc(m.listUnheardHolders(), func(name string) bool { return m.isServing(name, timeout) })
}

// checkLateEvidence returns ErrOldDisk, with the mark for the next run, if evidence of a loss has followed the
// recovery and a holder is silent.
func (r *recovery) checkLateEvidence() error {
	r.mutex.Lock()
	r.hasHeardAllHolders = r.hasHeardAllHolders || len(r.listUnheardHolders()) == 0
	mustRestore := r.hasLateEvidence && !r.hasHeardAllHolders && len(r.listSilentHolders(fetchTimeout)) > 0
	r.mutex.Unlock()
	if !mustRestore {
		return nil
	}
	batch := r.options.Store.NewBatch()
	batch.RequireRestore()
	return cmp.Or(r.options.Store.Apply(batch), r.options.Store.Sync(), ErrOldDisk)
}

// isRestoreEmpty reports whether a restore would end without a record, which the operator has not allowed. The
// caller must hold m.mutex.
func (m *Mirror) isRestoreEmpty() bool { return len(m.log.earlier) == 0 && !m.allowsEmptyDatabase }

// CheckRecovery returns what the start waits for and how to end that wait. It returns nil once recovery has ended, and
// while the mirrors have not had time to answer.
func (m *Mirror) CheckRecovery() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isRecovered() || m.options.Clock.Now().Sub(m.startedAt) < limits.RecoveryTimeout {
		return nil
	}
	awaited, neededCount := m.listAwaitedServers()
	silent := slices.DeleteFunc(slices.Clone(awaited), func(name string) bool { return m.isServing(name, chunkTimeout) })
	names, command := strings.Join(silent, ", "), "`rollcall accept-loss "+strings.Join(silent, " ")+"`"
	firstStart := ""
	if m.needsRestore && len(m.log.earlier) == 0 {
		firstStart = fmt.Sprintf("; if this server has never run, stop it, empty its data_directory and run `rollcall init %s --database-only`", m.options.ServerName)
	}
	switch {
	case len(silent) > 0 && m.needsRestore:
		return fmt.Errorf("the database is missing or old, and the server waits for the copy of its log on %s, which may have acknowledged records such as bans; "+
			"if that copy is gone for good, run %s%s", names, command, firstStart)
	case len(silent) > 0:
		return fmt.Errorf("after a reboot or an upgrade the disk may be an old snapshot, or a standby may have served, so the server waits for the copy of its log on %d of %s; "+
			"if this is the first start, the disk is current, or those copies are gone for good, run %s", neededCount, strings.Join(awaited, ", "), command)
	case len(awaited) > 0:
		return fmt.Errorf("the database is missing or old, and the server is fetching its log from %s", strings.Join(awaited, ", "))
	case m.needsRestore && m.isRestoreEmpty():
		return errors.New("the database is missing, and no other server has a copy of its log; restore a backup, or run `rollcall accept-loss --empty` " +
			"to start without any room, ban or suspension, as a server that has never run does")
	}
	return nil
}

// isServing reports whether name is linked, has listed its copy and has not failed to serve it. The caller must
// hold m.mutex.
func (m *Mirror) isServing(name string, timeout time.Duration) bool {
	s := m.sessions[name]
	return s != nil && s.source.hasAnswered && !s.source.isFaulty &&
		(s.source.fetchedAt == 0 || m.options.Clock.Now().Sub(s.source.fetchedAt) < timeout)
}

// AcceptLoss lets the running recovery end without the copies on names, and with an empty log if
// allowsEmptyDatabase is set. A copy that is reachable later is replayed then. A restart before the end of the
// recovery cancels the call. An error means that the arguments do not match the wait, and that nothing has changed.
func (m *Mirror) AcceptLoss(names []string, allowsEmptyDatabase bool) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.isRecovered():
		return errors.New("the server waits for no mirror, so there is no loss to accept")
	case len(names) == 0 && !allowsEmptyDatabase:
		return errors.New("the request names no server, and does not allow an empty database")
	}
	unheard, _ := m.listAwaitedServers()
	for _, name := range names {
		if !m.abandoned[name] && !slices.Contains(unheard, name) {
			return fmt.Errorf("the server does not wait for %.80q, but for %q", name, unheard)
		}
	}
	for _, name := range names {
		m.abandoned[name] = true
	}
	m.allowsEmptyDatabase = m.allowsEmptyDatabase || allowsEmptyDatabase
	m.options.Logger.Warn("the operator has accepted the loss of acknowledged records", "peers", names, "allows_empty_database", allowsEmptyDatabase)
	m.recoverySignal.raise()
	return nil
}
