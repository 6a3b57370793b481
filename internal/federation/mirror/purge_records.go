package mirror

import (
	"errors"
	"maps"
	"slices"
)

// purgeRecords is what the owner knows of the copies in its peers' files. It outlives the links.
type purgeRecords struct {
	// holders has the peers whose files may have records of the log. stored is its durable version, and is replaced but never changed.
	holders, stored map[string]bool
	// mayLackHolders is set if the store was missing or old at the start.
	mayLackHolders bool
	// unpurged has the peers that have yet to answer their last purge query, or the first of this run.
	unpurged map[string]bool
}

func (m *Mirror) loadPurgeRecords() error {
	names, err := m.options.Store.ListLogHolders()
	stored := map[string]bool{}
	for _, name := range names {
		stored[name] = true
	}
	m.purges = purgeRecords{holders: maps.Clone(stored), stored: stored, mayLackHolders: m.needsRestore, unpurged: maps.Clone(stored)}
	return err
}

// storeHolders keeps m.purges.stored current once recovery has ended.
func (m *Mirror) storeHolders() error {
	if !m.isRecovered() {
		return nil
	}
	m.mutex.Lock()
	for name, counts := range m.acknowledged {
		if len(counts) == 0 && !m.purges.unpurged[name] && !slices.Contains(m.chosen, name) {
			delete(m.purges.holders, name)
		} else {
			m.purges.holders[name] = true
		}
	}
	holders, stored := maps.Clone(m.purges.holders), m.purges.stored
	m.mutex.Unlock()
	if maps.Equal(holders, stored) {
		return nil
	}
	batch := m.options.Store.NewBatch()
	for name := range stored {
		batch.SetLogHolder(name, false)
	}
	for name := range holders {
		batch.SetLogHolder(name, true)
	}
	if err := errors.Join(m.options.Store.Apply(batch), m.options.Store.Sync()); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.purges.stored = holders
	return nil
}
