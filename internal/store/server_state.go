package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/rollcall/rollcall/internal/platform/elapsed"
)

// The keys of the values of which a server has one each.
const (
	confirmedTimeKey     = "v/confirmed-time"
	restoredAtKey        = "v/restored-at"
	sweptAtKey           = "v/swept-at"
	elapsedCheckpointKey = "v/elapsed"
	peerSilencesKey      = "v/peer-silences"
	peerBootsKey         = "v/peer-boots"
	mirrorStateKey       = "v/mirror-state"
	skippedGraceKey      = "v/skipped-grace"
	// creationBootKey is the elapsed.Boot.ID of the process that called Create.
	creationBootKey = "v/creation-boot"
	// acknowledgementCountKey is DiskEvidence.AcknowledgementCount.
	acknowledgementCountKey = "v/acknowledgements"
)

func (b *Batch) putTime(key string, instant time.Time) {
	b.putRow([]byte(key), strconv.AppendInt(nil, instant.UnixMilli(), 10))
}

// readTime returns the argument of putTime in whole milliseconds, or fallback if key is absent.
func (s *Store) readTime(key string, fallback time.Time) (time.Time, error) {
	value, err := s.getRow([]byte(key))
	if value == nil {
		return fallback, err
	}
	unixMs, err := strconv.ParseInt(string(value), 10, 64)
	return time.UnixMilli(unixMs), err
}

// PutConfirmedTime stores the calendar time by which membership records expire.
func (b *Batch) PutConfirmedTime(confirmed time.Time) { b.putTime(confirmedTimeKey, confirmed) }

// ReadConfirmedTime returns the time of PutConfirmedTime, or the zero Time.
func (s *Store) ReadConfirmedTime() (time.Time, error) {
	return s.readTime(confirmedTimeKey, time.Time{})
}

// SetRestoreTime records when a restore ended, by the server's wall clock.
func (b *Batch) SetRestoreTime(restoredAt time.Time) { b.putTime(restoredAtKey, restoredAt) }

// GetRestoreTime returns the time of SetRestoreTime, or the zero Time.
func (s *Store) GetRestoreTime() (time.Time, error) { return s.readTime(restoredAtKey, time.Time{}) }

// PutSweepTime records when the last sweep for expired events began.
func (b *Batch) PutSweepTime(sweptAt time.Time) { b.putTime(sweptAtKey, sweptAt) }

// ReadSweepTime returns the time of PutSweepTime, or the Unix epoch.
func (s *Store) ReadSweepTime() (time.Time, error) { return s.readTime(sweptAtKey, time.UnixMilli(0)) }

// PutElapsedCheckpoint stores the checkpoint from which the next run continues the elapsed clock.
func (b *Batch) PutElapsedCheckpoint(checkpoint elapsed.Checkpoint) {
	b.putRow([]byte(elapsedCheckpointKey), checkpoint.Encode())
}

// ReadElapsedCheckpoint returns the value of PutElapsedCheckpoint, or the zero Checkpoint.
func (s *Store) ReadElapsedCheckpoint() (elapsed.Checkpoint, error) {
	value, err := s.getRow([]byte(elapsedCheckpointKey))
	if err != nil {
		return elapsed.Checkpoint{}, err
	}
	return elapsed.DecodeCheckpoint(value)
}

// PeerSilences is how long each peer had been silent at one instant.
type PeerSilences struct {
	ByName     map[string]time.Duration
	ObservedAt elapsed.Time
	BootID     uint64
}

// PutPeerSilences replaces the stored value.
func (b *Batch) PutPeerSilences(silences PeerSilences) {
	encoded, _ := json.Marshal(silences) // Every field has an encoding.
	b.putRow([]byte(peerSilencesKey), encoded)
}

// ReadPeerSilences returns the zero value if none is stored.
func (s *Store) ReadPeerSilences() (silences PeerSilences, err error) {
	encoded, err := s.getRow([]byte(peerSilencesKey))
	if encoded == nil {
		return silences, err
	}
	if err := json.Unmarshal(encoded, &silences); err != nil {
		return silences, fmt.Errorf("decode the peers' silences: %w", err)
	}
	return silences, nil
}

// SetSkippedGrace records whether the present series of grace periods has an interval that no JoinRecord has counted.
func SetSkippedGrace(b *Batch, hasSkippedGrace bool) {
	b.putRow([]byte(skippedGraceKey), strconv.AppendBool(nil, hasSkippedGrace))
}

// HasSkippedGrace returns the argument of SetSkippedGrace, or false.
func (s *Store) HasSkippedGrace() (bool, error) {
	value, err := s.getRow([]byte(skippedGraceKey))
	return string(value) == "true", err
}

// PutPeerBoots replaces the encoded elapsed.PeerBoots.
func (b *Batch) PutPeerBoots(encoded []byte) { b.putRow([]byte(peerBootsKey), encoded) }

// ReadPeerBoots returns the argument of PutPeerBoots, or nil.
func ReadPeerBoots(s *Store) ([]byte, error) { return s.getRow([]byte(peerBootsKey)) }

// PutMirrorState replaces the encoded MirrorState.
func (b *Batch) PutMirrorState(encoded []byte) { b.putRow([]byte(mirrorStateKey), encoded) }

// GetMirrorState returns the argument of PutMirrorState, or nil.
func (s *Store) GetMirrorState() ([]byte, error) { return s.getRow([]byte(mirrorStateKey)) }

// DiskEvidence is what a start compares with its boot and its marker, besides the own log. A missing value is zero.
type DiskEvidence struct {
	// CreationBootID is the elapsed.Boot.ID of the process that called Create.
	CreationBootID uint64
	// AcknowledgementCount grows before this server acknowledges records as a mirror.
	AcknowledgementCount uint64
}

// GetDiskEvidence reads the present values.
func (s *Store) GetDiskEvidence() (evidence DiskEvidence, _ error) {
	bootID, bootError := s.getRow([]byte(creationBootKey))
	count, countError := s.getRow([]byte(acknowledgementCountKey))
	evidence.CreationBootID, _ = binary.Uvarint(bootID)
	evidence.AcknowledgementCount, _ = binary.Uvarint(count)
	return evidence, errors.Join(bootError, countError)
}

// PutAcknowledgementCount sets DiskEvidence.AcknowledgementCount.
func (b *Batch) PutAcknowledgementCount(count uint64) {
	b.putRow([]byte(acknowledgementCountKey), binary.AppendUvarint(nil, count))
}

func (s *Store) putCreationBootID(bootID uint64) error {
	batch := s.NewBatch()
	batch.putRow([]byte(creationBootKey), binary.AppendUvarint(nil, bootID))
	return s.Apply(batch)
}
