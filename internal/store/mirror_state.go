package store

import "encoding/binary"

const (
	mirrorStateKey = "v/mirror-state"
	// creationBootKey is the elapsed.Boot.ID of the process that called Create.
	creationBootKey = "v/creation-boot"
)

// PutMirrorState replaces the encoded MirrorState.
func (b *Batch) PutMirrorState(encoded []byte) { b.putRow([]byte(mirrorStateKey), encoded) }

// GetMirrorState returns the argument of PutMirrorState, or nil.
func (s *Store) GetMirrorState() ([]byte, error) {
	encoded, _, err := s.readMetadata(mirrorStateKey)
	return encoded, err
}

// GetCreationBootID returns the boot in which Create made the database, or zero.
func (s *Store) GetCreationBootID() (uint64, error) {
	encoded, _, err := s.readMetadata(creationBootKey)
	bootID, _ := binary.Uvarint(encoded)
	return bootID, err
}

func (s *Store) putCreationBootID(bootID uint64) error {
	batch := s.NewBatch()
	batch.putRow([]byte(creationBootKey), binary.AppendUvarint(nil, bootID))
	return s.Apply(batch)
}
