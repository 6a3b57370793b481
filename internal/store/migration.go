package store

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"
)

const (
	// migrationPrefix is followed by the name of an unfinished step. The value is the key at which that step continues.
	migrationPrefix = "v/migration/"
	// migrationBatchLength is how many rows one batch of a step visits.
	migrationBatchLength = 4096
)

// migrationStep converts the rows of earlier formats that have one prefix. It visits each once, also if the migration is
// interrupted. No event is rewritten, and no step may scan them all: a server of several nodes has no leader meanwhile.
type migrationStep struct {
	name, prefix string
	// isDeferred leaves the step to ContinueMigration, so it may scan the events.
	isDeferred bool
	// convertRow adds its writes to m.batch, and may read m.store, which lacks the writes of that batch. key and value are valid
	// only during the call. It must not add a later key with prefix.
	convertRow func(m migration, key, value []byte) error
}

// migration is the context of migrationStep.convertRow.
type migration struct {
	store *Store
	batch *Batch
	// wallTime is the calendar time that corresponds to elapsed.Epoch, from which the clock starts after the migration.
	wallTime time.Time
}

// formatSteps has, for each format, the steps that convert a store of an earlier one. They run in order.
var formatSteps = [FormatVersion + 1][]migrationStep{6: format6Steps, 7: format7Steps}

var format6Steps = []migrationStep{
	arrivalStep,
	{name: "removal-times", prefix: string(prefixLastRemoval), convertRow: convertLastRemoval},
	{name: "join-times", prefix: string(prefixExpiry), convertRow: deleteJoinTimes},
	{name: "join-readings", prefix: string(prefixJoinRecord), convertRow: deleteJoinReadings},
}

var format7Steps = []migrationStep{userIndexStep, purgeScopeStep}

// Migrate converts a store of an earlier format, or completes an interrupted conversion. It must precede each run. Its first
// batch sets FormatVersion, which earlier releases refuse. On a server of several nodes only the leader calls it, on its overlay.
func (s *Store) Migrate(wallTime time.Time) error {
	for {
		batch, err := s.buildMigrationBatch(wallTime)
		if batch == nil || err != nil {
			return err
		}
		if err := s.applyAndSync(batch); err != nil {
			return fmt.Errorf("migrate the store to format %d: %w", FormatVersion, err)
		}
	}
}

// buildMigrationBatch returns the next batch of Migrate, or nil after the last.
func (s *Store) buildMigrationBatch(wallTime time.Time) (*Batch, error) {
	if version, err := s.ReadFormatVersion(); err != nil {
		return nil, err
	} else if version < FormatVersion {
		return s.beginMigration(version)
	}
	for _, step := range slices.Concat(formatSteps[:]...) {
		start, err := s.getRow([]byte(migrationPrefix + step.name))
		if err != nil {
			return nil, err
		}
		if start != nil && !step.isDeferred {
			m := migration{store: s, batch: s.NewBatch(), wallTime: wallTime}
			return m.batch, m.continueStep(step, start)
		}
	}
	return nil, nil
}

// beginMigration omits the steps without rows, since each batch costs a sync.
func (s *Store) beginMigration(storedVersion int) (_ *Batch, err error) {
	batch := s.NewBatch()
	batch.putRow([]byte(formatVersionKey), []byte(strconv.Itoa(FormatVersion)))
	for _, step := range slices.Concat(formatSteps[storedVersion+1:]...) {
		err = cmp.Or(err, s.scanRows([]byte(step.prefix), []byte(step.prefix), func(key, _ []byte) (bool, error) {
			batch.putRow([]byte(migrationPrefix+step.name), key)
			return false, nil
		}))
	}
	return batch, err
}

func (m migration) continueStep(step migrationStep, start []byte) error {
	progressKey, rowCount := []byte(migrationPrefix+step.name), 0
	m.batch.deleteRow(progressKey)
	err := m.store.scanRows([]byte(step.prefix), start, func(key, value []byte) (bool, error) {
		if rowCount++; rowCount > migrationBatchLength {
			m.batch.putRow(progressKey, key)
			return false, nil
		}
		return true, step.convertRow(m, key, value)
	})
	if err != nil {
		return fmt.Errorf("migrate the store to format %d: step %s: %w", FormatVersion, step.name, err)
	}
	return nil
}
