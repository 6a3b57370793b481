package store

import (
	"crypto/sha256"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file reads the rows of many log records at once, in the order of their keys.

// RoomMembershipID names a membership with its room.
type RoomMembershipID struct {
	Room RoomHash
	ID   event.MembershipID
}

// PinLeaves reads the Leave of each of memberships. A failed read leaves its row to the event loop, which then reports the error.
func (c *RowCache) PinLeaves(memberships []RoomMembershipID) *Pin {
	pin := &Pin{cache: c}
	var unloaded []*cachedRow
	c.mutex.Lock()
	for _, membership := range memberships {
		if row := pin.addRow(encodeMembershipKey(prefixLeave, membership.Room, membership.ID)); !row.isLoaded {
			unloaded = append(unloaded, row)
		}
	}
	c.mutex.Unlock()
	if len(unloaded) > 0 {
		_ = c.store.RunRead(func() error { return c.loadRows(unloaded) })
	}
	return pin
}

// RaiseWriteValues is RaiseWriteValue for each of values in turn, in one batch.
func RaiseWriteValues(s *Store, getBatch func() *Batch, values []*pb.WriteValue) error {
	rows := writeValueRows{store: s, getBatch: getBatch, known: make(map[string][]byte)}
	count, _, err := readNumberPair(s, []byte(writeCountKey))
	if err != nil {
		return err
	}
	var keys, slotKeys, evictedKeys []string
	for offset, raised := range values {
		keys, slotKeys = append(keys, writeValuePrefix+string(raised.Digest)), append(slotKeys, string(encodeWriteSlotKey(count+uint64(offset))))
	}
	if err := rows.loadRows(append(keys, slotKeys...)); err != nil {
		return err
	}
	for _, key := range slotKeys {
		evictedKeys = append(evictedKeys, writeValuePrefix+string(rows.known[key]))
	}
	err = rows.loadRows(evictedKeys)
	for index := 0; err == nil && index < len(values); index++ {
		var digest [sha256.Size]byte
		copy(digest[:], values[index].Digest)
		_, err = rows.raiseValue(digest, values[index].Value)
	}
	return err
}

func (w writeValueRows) loadRows(keys []string) error {
	slices.Sort(keys)
	var encoded [][]byte
	for _, key := range slices.Compact(keys) {
		encoded = append(encoded, []byte(key))
	}
	values, err := getRows(w.store, encoded)
	for index, value := range values {
		w.known[string(encoded[index])] = value
	}
	return err
}
