package store

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/platform/elapsed"
)

var peerSilencesKey = []byte("v/peer-silences")

// PeerSilences is how long each peer had been silent at one instant.
type PeerSilences struct {
	ByName     map[string]time.Duration
	ObservedAt elapsed.Time
	BootID     uint64
}

// PutPeerSilences replaces the stored value.
func (b *Batch) PutPeerSilences(silences PeerSilences) {
	encoded, _ := json.Marshal(silences) // Every field has an encoding.
	b.putRow(peerSilencesKey, encoded)
}

// ReadPeerSilences returns the zero value if none is stored.
func (s *Store) ReadPeerSilences() (silences PeerSilences, err error) {
	encoded, err := s.getRow(peerSilencesKey)
	if encoded == nil {
		return silences, err
	}
	if err := json.Unmarshal(encoded, &silences); err != nil {
		return silences, fmt.Errorf("decode the peers' silences: %w", err)
	}
	return silences, nil
}
