package mirror

import (
	"time"

	"github.com/rollcall/rollcall/internal/store"
)

// LogStatus is what the mirrors have shown about the log of earlier runs.
type LogStatus uint8

const (
	// LogUnverified means that no mirror with a complete copy has answered yet.
	LogUnverified LogStatus = iota
	// LogIntact means that no record is known to be lost, and that such a mirror has answered, the disk is
	// verified or the server has no mirror.
	LogIntact
	// LogTruncated means that the disk has lost records. No mirror can supply those that were unmirrored,
	// or tell whether there were any.
	LogTruncated
)

// GetLogStatus returns the present status. A loss is remembered across restarts, until ClearLoss.
func (m *Mirror) GetLogStatus() LogStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.hasLostRecords:
		return LogTruncated
	case len(m.chosen) == 0 || (m.hasSeenCompleteCopy || m.isDiskVerified) && m.isRecovered():
		return LogIntact
	default:
		return LogUnverified
	}
}

// RecordLoss adds to batch that the disk has lost records, so that later runs report it.
func (m *Mirror) RecordLoss(batch *store.Batch) { batch.SetLogComplete(store.OwnLog, false) }

// RecordLostEvent reports an own event that the disk lacked. Run then ends with ErrOldDisk if a mirror has not been
// heard, unless createdAt precedes the end of the last restore: that restore has waited for every mirror that could
// have the event, or the operator has accepted its loss.
func (m *Mirror) RecordLostEvent(createdAt time.Time) {
	now := m.options.Clock.WallTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A restore in the future was dated by a wrong clock.
	if createdAt.Before(m.restoredAt) && !m.restoredAt.After(now) {
		return
	}
	m.hasLateEvidence = true
	m.recoverySignal.raise()
}

// ClearLoss adds to batch that the caller has handled the loss of records, so that later runs do not report it. A
// new database reports a loss until the first ClearLoss.
func (m *Mirror) ClearLoss(batch *store.Batch) { batch.SetLogComplete(store.OwnLog, true) }
