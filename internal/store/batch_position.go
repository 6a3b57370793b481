package store

import "encoding/binary"

const batchPositionKey = "v/batch-position"

// BatchPosition names one batch of one run of a leader's core. The batches of a run have ascending numbers from 1.
type BatchPosition struct{ RunID, Number uint64 }

// PutBatchPosition tells a RoomWatch which batch has the writes that follow. Nothing reads the row.
func (b *Batch) PutBatchPosition(position BatchPosition) {
	b.putRow([]byte(batchPositionKey), binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, position.RunID), position.Number))
}

func decodeBatchPosition(value []byte) BatchPosition {
	return BatchPosition{RunID: binary.BigEndian.Uint64(value), Number: binary.BigEndian.Uint64(value[8:])}
}
