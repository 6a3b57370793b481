package store

import "github.com/rollcall/rollcall/internal/platform/elapsed"

const elapsedCheckpointKey = "v/elapsed"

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
