package store

import (
	"bytes"
	"crypto/rand"
	"errors"
)

// A request for a compaction of the server's own log is an empty value of needsCompactionKey. A compaction replaces
// it with a random token when it begins, and copies that to compactedKey when it ends. A request in between
// overwrites the token, and so outlives that compaction.
const compactedKey = "v/log-compacted"

// NeedsLogCompaction reports whether a request of SetLogNeedsCompaction is pending.
func (s *Store) NeedsLogCompaction() (bool, error) {
	request, requestError := s.getRow([]byte(needsCompactionKey))
	finished, finishedError := s.getRow([]byte(compactedKey))
	return request != nil && (finished == nil || !bytes.Equal(request, finished)), errors.Join(requestError, finishedError)
}

// BeginLogCompaction returns the argument for FinishLogCompaction, or nil if no request is pending.
func (s *Store) BeginLogCompaction() (token []byte, err error) {
	if isNeeded, err := s.NeedsLogCompaction(); err != nil || !isNeeded {
		return nil, err
	}
	token = []byte(rand.Text())
	batch := s.NewBatch()
	batch.putRow([]byte(needsCompactionKey), token)
	return token, s.Apply(batch)
}

// FinishLogCompaction ends the requests that preceded the BeginLogCompaction which returned token.
func (s *Store) FinishLogCompaction(token []byte) error {
	batch := s.NewBatch()
	batch.putRow([]byte(compactedKey), token)
	return s.Apply(batch)
}
