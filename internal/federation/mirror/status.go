package mirror

import "github.com/rollcall/rollcall/internal/store"

// LogStatus is what the mirrors have shown about the log of earlier runs.
type LogStatus uint8

const (
	// LogUnverified means that no mirror with a complete copy has answered yet.
	LogUnverified LogStatus = iota
	// LogVerified means that one has, and that no mirror has listed a record that the disk lacks.
	LogVerified
	// LogUnverifiable means that the disk has lost records, which may include unmirrored ones, or that
	// the server has no mirror.
	LogUnverifiable
)

// GetLogStatus returns the present status. A loss is remembered across restarts, until ClearLoss.
func (m *Mirror) GetLogStatus() LogStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.hasLostRecords || len(m.chosen) == 0:
		return LogUnverifiable
	case m.hasSeenCompleteCopy && m.isRecovered():
		return LogVerified
	default:
		return LogUnverified
	}
}

// ClearLoss adds to batch that the caller has dealt with the lost records, so that later runs do not
// report them. A new database lacks this mark, and a replay during recovery removes it.
func (m *Mirror) ClearLoss(batch *store.Batch) { batch.SetLogComplete(store.OwnLog, true) }
