package mirror

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/rollcall/rollcall/internal/platform/marker"
)

func (l *ownLog) hasPosition(position marker.Position) bool {
	return l.isSuperseded(position.Segment, position.Index) || slices.ContainsFunc(l.earlier, func(segment *ownSegment) bool {
		return segment.stored.Incarnation == position.Segment && segment.stored.RecordCount >= position.Index
	})
}

// checkMarker sets m.isDiskVerified if the marker shows that the disk is not old, and requires a restore if it shows the opposite.
func (m *Mirror) checkMarker(creationBootID uint64) error {
	switch position := m.options.Marker.GetPosition(); {
	case len(m.log.earlier) == 0:
		// A run in the boot that created the database would have left a position.
		m.isDiskVerified = m.isDiskVerified || position.Index == 0 && !m.options.Marker.IsOutdated() && creationBootID != 0 && creationBootID == m.options.BootID
		return nil
	case position.Index == 0:
		return nil
	case m.log.hasPosition(position):
		m.isDiskVerified = m.isDiskVerified || !m.options.Marker.IsOutdated()
		return nil
	}
	m.options.Logger.Warn("the database lacks commits of the previous process on this machine, so this start waits for every mirror")
	batch := m.options.Store.NewBatch()
	m.markHeldLogsIncomplete(batch)
	batch.RequireRestore()
	m.needsRestore, m.hasLostRecords = true, true
	return errors.Join(m.options.Store.Apply(batch), m.options.Store.Sync())
}

// logMarkerError reports the failure, if any, of a write of the marker.
func logMarkerError(logger *slog.Logger, err error) {
	if err != nil {
		logger.Warn("the marker cannot be written, so the next start waits for a quorum of mirrors", "error", err)
	}
}
