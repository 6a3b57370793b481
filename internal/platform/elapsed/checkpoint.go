package elapsed

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

const (
	// The lengths of the results of Encode and EncodeForRecord.
	checkpointSize, recordCheckpointSize = 40, 24
	// format6CheckpointSize is the length in the stores and the logs of format 6, which have no lossEnd.
	format6CheckpointSize = 32
)

// Checkpoint is a reading with the boot and the uptime at which it was taken. The zero Checkpoint is that of a store
// without readings.
type Checkpoint struct {
	reading Time
	bootID  uint64
	uptime  time.Duration
	// gapEnd is Clock.GetGapEnd.
	gapEnd Time
	// lossEnd is the first reading of the last run whose store may have lacked records. Zero stands for that of the next run.
	lossEnd Time
}

// Encode returns the stored form of c.
func (c Checkpoint) Encode() []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, checkpointSize), uint64(c.reading))
	encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, c.bootID), uint64(c.uptime))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, uint64(c.gapEnd)), uint64(c.lossEnd))
}

// EncodeForRecord returns the part of c that Clock.ConvertReading needs. No run continues from a record's checkpoint.
func (c Checkpoint) EncodeForRecord() []byte { return c.Encode()[:recordCheckpointSize] }

// DecodeCheckpoint is the inverse of Encode and EncodeForRecord. An empty input is the zero Checkpoint.
func DecodeCheckpoint(encoded []byte) (Checkpoint, error) {
	if len(encoded) == 0 {
		return Checkpoint{}, nil
	}
	if len(encoded) == recordCheckpointSize || len(encoded) == format6CheckpointSize {
		encoded = append(slices.Clip(encoded), make([]byte, checkpointSize-len(encoded))...)
	}
	if len(encoded) != checkpointSize {
		return Checkpoint{}, fmt.Errorf("the checkpoint of the elapsed clock has %d bytes, expected %d, %d or %d", len(encoded), recordCheckpointSize, format6CheckpointSize, checkpointSize)
	}
	return Checkpoint{
		reading: Time(binary.BigEndian.Uint64(encoded)),
		bootID:  binary.BigEndian.Uint64(encoded[8:]),
		uptime:  time.Duration(binary.BigEndian.Uint64(encoded[16:])),
		gapEnd:  Time(binary.BigEndian.Uint64(encoded[24:])),
		lossEnd: Time(binary.BigEndian.Uint64(encoded[32:])),
	}, nil
}
