package store

import (
	"encoding/binary"
	"errors"
	"maps"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestInterruptedMigrationVisitsEachRowOnce(t *testing.T) {
	const rowCount = 2*migrationBatchLength + 1
	steps := formatSteps
	defer func() { formatSteps = steps }()
	appendMark := func(m migration, key, value []byte) error {
		m.batch.putRow(key, []byte(string(value)+"+"))
		return nil
	}
	formatSteps = [len(steps)][]migrationStep{
		oldestFormatVersion: {{name: "applied", prefix: "i/a", convertRow: appendMark}},
		FormatVersion:       {{name: "first", prefix: "i/a", convertRow: appendMark}, {name: "empty", prefix: "i/b", convertRow: appendMark}, {name: "second", prefix: "i/a", convertRow: appendMark}},
	}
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

func TestMigrationKeepsTheArrivalsOfRelease03(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	expected, batch := readAllRows(t, s.db), s.NewBatch()
	batch.putRow([]byte(formatVersionKey), []byte("5"))
	for index, kind := range []string{"time", "undated", "provisional", "peerless", "future", "exchange"} {
		id := event.ID{byte(index), '/'}
		batch.putRow([]byte("h/"+kind+"/"+string(id[:len(id)/2])), []byte("1000"))
		if index < 2 {
			expected[string(encodeArrivalKey(id))] = string(binary.BigEndian.AppendUint64(nil, uint64(elapsed.Epoch)))
			expected[latestArrivalKey] = expected[string(encodeArrivalKey(id))]
		}
	}
	requireNoError(t, errors.Join(s.Apply(batch), s.Migrate(time.Now())))
	if actual := readAllRows(t, s.db); !maps.Equal(actual, expected) {
		t.Errorf("the rows are %q, expected %q", actual, expected)
	}
}

func TestMigrationAfterARollbackKeepsNoReadingOfTheEarlierClock(t *testing.T) {
	s, id := openTestStore(t, vfs.NewMem()), event.MembershipID{1}
	batch := s.NewBatch()
	batch.putRow([]byte(formatVersionKey), []byte("5"))
	batch.PutJoinRecord(&pb.JoinRecord{MembershipId: id[:], DecidedAtUs: 7, Times: &pb.JoinTimes{AdmissionElapsedUs: int64(elapsed.Epoch.Add(time.Hour))}})
	requireNoError(t, errors.Join(s.Apply(batch), s.Migrate(time.Now())))
	if record, err := s.FindJoinRecord(id); record.GetDecidedAtUs() != 7 || record.Times != nil {
		t.Errorf("the record is %v with error %v, expected one without times", record, err)
	}
}
