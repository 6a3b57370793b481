package store

import (
	"encoding/binary"
	"maps"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestInterruptedMigrationVisitsEachRowOnce(t *testing.T) {
	const rowCount = 2*migrationBatchLength + 1
	steps := migrationSteps
	defer func() { migrationSteps = steps }()
	appendMark := func(m migration, key, value []byte) error {
		m.batch.putRow(key, []byte(string(value)+"+"))
		return nil
	}
	migrationSteps = []migrationStep{{"first", "i/a", appendMark}, {"empty", "i/b", appendMark}, {"second", "i/a", appendMark}}
	for version := oldestFormatVersion; version < FormatVersion; version++ {
		fileSystem := vfs.NewCrashableMem()
		s := openTestStore(t, fileSystem)
		expected, batch := readAllRows(t, s.db), s.NewBatch()
		batch.putRow([]byte(formatVersionKey), []byte(strconv.Itoa(version)))
		for index := range uint64(rowCount) {
			key := binary.BigEndian.AppendUint64([]byte("i/a"), index)
			batch.putRow(key, nil)
			expected[string(key)] = "++"
		}
		requireNoError(t, s.applyAndSync(batch))
		for batchCount := 0; ; batchCount++ {
			fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
			s = openTestStore(t, fileSystem)
			if actual, err := s.ReadFormatVersion(); err != nil || (actual == version) != (batchCount == 0) {
				t.Fatalf("the format is %d with error %v after %d batches", actual, err, batchCount)
			}
			next, err := s.buildMigrationBatch(time.Now())
			if requireNoError(t, err); next == nil {
				break
			}
			requireNoError(t, s.applyAndSync(next))
		}
		if actual := readAllRows(t, s.db); !maps.Equal(actual, expected) {
			t.Errorf("format %d: the %d rows differ from the %d expected ones", version, len(actual), len(expected))
		}
	}
}
