package mirror

import (
	"errors"
	"slices"

	"github.com/rollcall/rollcall/internal/platform/marker"
)

func (l *ownLog) hasPosition(position marker.Position) bool {
	return l.isSuperseded(position.Segment, position.Index) || slices.ContainsFunc(l.earlier, func(segment *ownSegment) bool {
		return segment.stored.Incarnation == position.Segment && segment.stored.RecordCount >= position.Index
	})
}

// checkMarker sets m.isDiskVerified if the marker shows that the disk is not old, and requires a restore if it shows the opposite.
func (m *Mirror) checkMarker() error {
	switch position := m.options.Marker.GetPosition(); {
	case len(m.log.earlier) == 0:
		// A run in the boot that created the database would have left a position.
		bootID, err := m.options.Store.GetCreationBootID()
		m.isDiskVerified = m.isDiskVerified || position.Index == 0 && bootID != 0 && bootID == m.options.BootID
		return err
	case position.Index == 0:
		return nil
	case m.log.hasPosition(position):
		m.isDiskVerified = true
		return nil
	}
	m.options.Logger.Warn("the database lacks commits of the previous process on this machine, so this start waits for every mirror")
	batch := m.options.Store.NewBatch()
	m.markHeldLogsIncomplete(batch)
	batch.RequireRestore()
	m.needsRestore, m.hasLostRecords = true, true
	return errors.Join(m.options.Store.Apply(batch), m.options.Store.Sync())
}
