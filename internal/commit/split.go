package commit

import "google.golang.org/protobuf/encoding/protowire"

// maxPayloadSize is well below the largest payload that a mirror can be sent. Callers estimate a record's size and
// not all of them check IsLogRecordFull, so a record can exceed it while the disk stalls.
const maxPayloadSize = 4 * maxLogRecordSize

// SplitLogRecord divides an encoded LogRecord between its fields into records of at most maxPayloadSize bytes, or of
// one field. Every field of a LogRecord is a list, so the parts together have its content. It returns at least one.
func SplitLogRecord(encoded []byte) (payloads [][]byte) {
	for len(encoded) > maxPayloadSize {
		_, _, size := protowire.ConsumeField(encoded)
		for size < len(encoded) {
			_, _, fieldSize := protowire.ConsumeField(encoded[size:])
			if size+fieldSize > maxPayloadSize {
				break
			}
			size += fieldSize
		}
		payloads, encoded = append(payloads, encoded[:size]), encoded[size:]
	}
	return append(payloads, encoded)
}
