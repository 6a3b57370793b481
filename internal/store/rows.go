package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
)

// Every read goes through this file, which merges the overlay with the database.

// recordReadError fails the store if err, from the database, is not nil. It returns err. Pebble reports an I/O error of a read
// only to its caller, which may be unable to act on it.
func (s *Store) recordReadError(err error) error {
	if err != nil {
		s.failure.record(err)
	}
	return err
}

// getRow returns a copy of a value, or nil if the key is absent.
func (s *Store) getRow(key []byte) ([]byte, error) {
	s.deferred.finishApply(s)
	if s.overlay != nil {
		if value, isDecided := s.overlay.findRow(key); isDecided {
			return bytes.Clone(value), nil
		}
	}
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, s.recordReadError(fmt.Errorf("read key %x: %w", key, err))
	}
	return append([]byte{}, value...), closer.Close()
}

// getRows is Store.getRow for each of keys, which should be sorted.
func getRows(s *Store, keys [][]byte) (values [][]byte, _ error) {
	s.deferred.finishApply(s)
	values, isDecided := make([][]byte, len(keys)), make([]bool, len(keys))
	for index, key := range keys {
		if s.overlay != nil {
			values[index], isDecided[index] = s.overlay.findRow(key)
			values[index] = bytes.Clone(values[index])
		}
	}
	// It follows the lookups, so it has each entry that the overlay had released by then.
	iterator, err := s.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	for index, key := range keys {
		if !isDecided[index] && iterator.SeekPrefixGE(key) {
			values[index] = append([]byte{}, iterator.Value()...)
		}
		if iterator.Error() != nil {
			break // The next seek would clear the error.
		}
	}
	return values, s.recordReadError(iterator.Close())
}

func (s *Store) hasRow(key []byte) (bool, error) {
	value, err := s.getRow(key)
	return value != nil, err
}

// findMessage decodes a row into message, and returns nil if the key is absent.
func findMessage[Message proto.Message](rows rowReader, key []byte, message Message) (absent Message, err error) {
	value, err := rows.getRow(key)
	if value == nil {
		return absent, err
	}
	return message, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(value, message)
}

// listMessages decodes the rows whose keys have prefix. After an error it returns none.
func listMessages[Message proto.Message](s *Store, prefix []byte, template Message) (messages []Message, _ error) {
	err := s.scanRows(prefix, prefix, func(_, value []byte) (bool, error) {
		messages = append(messages, proto.CloneOf(template))
		return true, proto.Unmarshal(value, messages[len(messages)-1])
	})
	if err != nil {
		return nil, err
	}
	return messages, nil
}

// listKeySuffixes returns what follows prefix in each key that has it.
func (s *Store) listKeySuffixes(prefix string) (suffixes []string, err error) {
	err = s.scanRows([]byte(prefix), []byte(prefix), func(key, _ []byte) (bool, error) {
		suffixes = append(suffixes, string(key[len(prefix):]))
		return true, nil
	})
	return suffixes, err
}

// scanRows visits, from the key start on, the rows whose keys have prefix, until visit returns false.
func (s *Store) scanRows(prefix, start []byte, visit func(key, value []byte) (bool, error)) error {
	// Every prefix starts with a letter, so it has a byte below 0xff to increment.
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return s.scanRange(start, end, visit)
}

// rowIterator has the entries that the overlay had released when it was opened, and perhaps later ones.
type rowIterator struct {
	*pebble.Iterator
	releasedCount uint64
}

// openRange returns an iterator over the database, and the writes of the overlay at the same instant. It reuses or closes
// previous, which may be nil.
func (s *Store) openRange(start, end []byte, previous *rowIterator) (iterator *rowIterator, pending pendingWrites, err error) {
	s.deferred.finishApply(s)
	iterator = previous
	if iterator == nil {
		iterator, err = s.openIterator(start, end)
	} else {
		iterator.SetBounds(start, end)
	}
	if s.overlay == nil || err != nil {
		return iterator, pending, err
	}
	// The iterator must have every entry that the overlay has released. Opening it outside the mutex lets a new leader load its
	// rooms in parallel, and it is rarely too old.
	s.overlay.mutex.Lock()
	defer s.overlay.mutex.Unlock()
	if s.overlay.releasedCount.Load() != iterator.releasedCount {
		_ = iterator.Close() // Each scan has returned its own error.
		iterator, err = s.openIterator(start, end)
	}
	return iterator, s.overlay.listWrites(start, end), err
}

func (s *Store) openIterator(start, end []byte) (opened *rowIterator, err error) {
	opened = &rowIterator{}
	if s.overlay != nil {
		opened.releasedCount = s.overlay.releasedCount.Load()
	}
	opened.Iterator, err = s.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	return opened, err
}

// scanRange visits the rows from the key start up to but excluding end, until visit returns false.
func (s *Store) scanRange(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, pending, err := s.openRange(start, end, s.iterators[start[0]])
	delete(s.iterators, start[0])
	if err != nil {
		return err
	}
	rows := pending.rows
	for isValid, hasMore := iterator.First(), true; hasMore && err == nil && (isValid || len(rows) > 0); {
		var key, value []byte
		switch {
		case len(rows) > 0 && (!isValid || bytes.Compare(rows[0].key, iterator.Key()) <= 0):
			key, value, rows = rows[0].key, rows[0].value, rows[1:]
			if value != nil {
				hasMore, err = visit(key, value)
			}
			if isValid && bytes.Equal(key, iterator.Key()) {
				isValid = iterator.Next()
			}
		case pending.ranges.containsKey(iterator.Key()):
			isValid = iterator.Next()
		default:
			key = iterator.Key()
			value, err = iterator.ValueAndErr()
			if s.recordReadError(err) == nil {
				hasMore, err = visit(key, value)
				isValid = hasMore && iterator.Next()
			}
		}
		if err != nil {
			err = fmt.Errorf("decode key %x: %w", key, err)
		}
	}
	if s.iterators == nil || iterator.Error() != nil {
		return errors.Join(err, s.recordReadError(iterator.Close()))
	}
	s.iterators[start[0]] = iterator
	return err
}

// findLastKey returns the greatest key from start up to but excluding end, or nil. It may be the key of a row that
// a write in the overlay deletes.
func (s *Store) findLastKey(start, end []byte) (lastKey []byte, _ error) {
	iterator, pending, err := s.openRange(start, end, nil)
	if err != nil {
		return nil, err
	}
	if iterator.Last() {
		lastKey = bytes.Clone(iterator.Key())
	}
	if count := len(pending.rows); count > 0 && bytes.Compare(pending.rows[count-1].key, lastKey) > 0 {
		lastKey = pending.rows[count-1].key
	}
	return lastKey, s.recordReadError(iterator.Close())
}
