package mirror

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// purgeRecords is what the owner knows of the copies in its peers' files. It outlives the links.
type purgeRecords struct {
	// holders has the peers whose files may have records of the log, each with the last snapshot whose superseded segments
	// it has purged. stored is the durable version of holders, and is replaced but never changed.
	holders, stored map[string]event.Incarnation
	// mayLackHolders is set if the store was missing or old at the start.
	mayLackHolders bool
	// unpurged has the peers that have yet to answer their last purge query, or the first of this run.
	unpurged map[string]bool
}

func (m *Mirror) loadPurgeRecords() error {
	stored, err := m.options.Store.ListLogHolders()
	m.purges = purgeRecords{holders: maps.Clone(stored), stored: stored, mayLackHolders: m.needsRestore, unpurged: map[string]bool{}}
	for name := range stored {
		m.purges.unpurged[name] = true
	}
	return err
}

// runPurgeRecords does the owner's work that cannot run under m.mutex.
func (m *Mirror) runPurgeRecords(ctx context.Context) error {
	for {
		if err := m.options.Clock.Sleep(ctx, tickInterval); err != nil {
			return err
		}
		if !m.isRecovered() {
			continue
		}
		if err := m.storeHolders(); err != nil {
			return err
		}
	}
}

func (m *Mirror) storeHolders() error {
	m.mutex.Lock()
	for name, counts := range m.acknowledged {
		if len(counts) == 0 && !m.purges.unpurged[name] && !slices.Contains(m.chosen, name) {
			delete(m.purges.holders, name)
		} else if _, isKnown := m.purges.holders[name]; !isKnown {
			m.purges.holders[name] = event.Incarnation{}
		}
	}
	holders, stored := maps.Clone(m.purges.holders), m.purges.stored
	m.mutex.Unlock()
	if maps.Equal(holders, stored) {
		return nil
	}
	batch := m.options.Store.NewBatch()
	for name := range stored {
		batch.DeleteLogHolder(name)
	}
	for name, purgedSnapshot := range holders {
		batch.PutLogHolder(name, purgedSnapshot)
	}
	if err := errors.Join(m.options.Store.Apply(batch), m.options.Store.Sync()); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.purges.stored = holders
	return nil
}

// findLatestSnapshot returns the last complete snapshot, or zero.
func (l *ownLog) findLatestSnapshot() event.Incarnation {
	for _, segment := range slices.Backward(l.earlier) {
		if segment.hasEnd {
			return segment.header.incarnation
		}
	}
	return event.Incarnation{}
}
