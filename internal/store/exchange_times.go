package store

import "time"

// exchangeTimePrefix is followed by a room's hash and an origin's name.
const exchangeTimePrefix = "h/exchange/"

func encodeExchangeTimeKey(room RoomHash, origin string) string {
	return exchangeTimePrefix + string(room[:]) + origin
}

// PutExchangeTime records that the store has every event that origin signed in room before completeAt.
func (b *Batch) PutExchangeTime(room RoomHash, origin string, completeAt time.Time) {
	b.putTime(encodeExchangeTimeKey(room, origin), completeAt)
}

// ReadExchangeTime returns the time of PutExchangeTime, or the zero Time.
func (s *Store) ReadExchangeTime(room RoomHash, origin string) (time.Time, error) {
	return s.readTime(encodeExchangeTimeKey(room, origin))
}
