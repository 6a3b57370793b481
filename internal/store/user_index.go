package store

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// prefixUserEvent is followed by userHashSize bytes of a UserHash, and by an event's key without its prefix. The value is empty.
const (
	prefixUserEvent = 'i'
	userHashSize    = 8
)

// UserHash names a user in an erasure and in the UserIndex.
type UserHash [sha256.Size]byte

// HashUserID returns the UserHash of userID.
func HashUserID(userID string) UserHash { return sha256.Sum256([]byte("rollcall.v1 erasure" + userID)) }

// AllUsers is the user ID under which the UserIndex has the events that concern no single user.
const AllUsers = ""

// listIndexedUsers returns the one or two user IDs under which an event is indexed.
func listIndexedUsers(stored *event.Event) []string {
	body := stored.Body
	switch {
	case stored.Stream.Class == event.ClassCall:
		return listCallUsers(event.GetSubject(body))
	case body.GetMember() != nil:
		return slices.Compact([]string{body.Sender, body.GetMember().UserId})
	case body.GetCallRemoval() != nil:
		return slices.Compact([]string{body.Sender, body.GetCallRemoval().UserId})
	}
	return []string{AllUsers}
}

// listCallUsers includes the folded ID, so that a mistyped one can find the right one.
func listCallUsers(senderID string) []string {
	return slices.Compact([]string{senderID, event.FoldUserID(senderID)})
}

func encodeUserEventKey(user UserHash, suffix []byte) []byte {
	return slices.Concat([]byte{prefixUserEvent}, user[:userHashSize], suffix)
}

func indexEvent(b *Batch, eventKey []byte, stored *event.Event) {
	for _, userID := range listIndexedUsers(stored) {
		b.putRow(encodeUserEventKey(HashUserID(userID), eventKey[1:]), nil)
	}
}

// userIndexStep indexes the events of earlier formats. A row whose event is deleted meanwhile stays, and is skipped.
var userIndexStep = migrationStep{name: "user-index", prefix: string(prefixEvent), isDeferred: true, convertRow: func(m migration, key, value []byte) error {
	stored, err := decodeEvent(value)
	if err == nil {
		indexEvent(m.batch, key, stored)
	}
	return err
}}

// UserIndex finds the events that concern a user. Its results can include other events, so the caller must filter them. Until
// ContinueMigration has finished, they include all.
type UserIndex struct {
	store  *Store
	users  []UserHash
	hasAll bool
}

// OpenUserIndex returns the index of the events of any of users.
func OpenUserIndex(s *Store, users ...UserHash) (UserIndex, error) {
	isUnfinished, err := s.hasRow([]byte(migrationPrefix + userIndexStep.name))
	return UserIndex{store: s, users: users, hasAll: isUnfinished}, err
}

// IsComplete reports whether ContinueMigration had finished when x was opened.
func (x UserIndex) IsComplete() bool { return !x.hasAll }

// ContinueMigration runs one batch of the index's migration, and reports whether none remains. Calls must be serial.
func ContinueMigration(s *Store) (isFinished bool, _ error) {
	start, err := s.getRow([]byte(migrationPrefix + userIndexStep.name))
	if start == nil {
		return err == nil, err
	}
	m := migration{store: s, batch: s.NewBatch()}
	if err := m.continueStep(userIndexStep, start); err != nil {
		return false, err
	}
	return false, s.applyAndSync(m.batch)
}

// maxStaySearchCount bounds the events that HasStay reads. The index of an ID in lower case also has those of its other cases.
const maxStaySearchCount = 256

// HasStay reports whether a call event of userID is among the first ones that the index has for that ID.
func HasStay(s *Store, userID string) (bool, error) {
	keys, err := UserIndex{store: s, users: []UserHash{HashUserID(userID)}}.listKeys(nil, nil, maxStaySearchCount)
	for _, key := range keys {
		value, err := s.getRow(append([]byte{prefixEvent}, key...))
		if value != nil {
			var decoded *event.Event
			if decoded, err = decodeEvent(value); err == nil && decoded.Stream.Class == event.ClassCall && decoded.Body.Sender == userID {
				return true, nil
			}
		}
		if err != nil {
			return false, err
		}
	}
	return false, err
}

// listKeys returns, in order, up to countLimit events' keys without their prefix. They begin with scope, and do not precede start.
func (x UserIndex) listKeys(scope, start []byte, countLimit int) (keys [][]byte, _ error) {
	for _, user := range x.users {
		count := 0
		err := x.store.scanRows(encodeUserEventKey(user, scope), encodeUserEventKey(user, start), func(key, _ []byte) (bool, error) {
			keys, count = append(keys, bytes.Clone(key[1+userHashSize:])), count+1
			return count < countLimit, nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	return keys[:min(len(keys), countLimit)], nil
}

// FindNextRoom is Store.FindNextRoom for the rooms with an indexed event.
func (x UserIndex) FindNextRoom(after []byte) (*RoomHash, error) {
	if x.hasAll {
		return x.store.FindNextRoom(after)
	}
	if len(after) > 0 {
		after = append(slices.Clip(after), 0xff) // A stream's class follows the hash.
	}
	keys, err := x.listKeys(nil, after, 1)
	if len(keys) == 0 {
		return nil, err
	}
	return new(RoomHash(keys[0])), nil
}

// ListEvents is Store.ListEvents for the indexed events, with the same tokens. countLimit must be below math.MaxInt.
func (x UserIndex) ListEvents(room RoomHash, pageToken []byte, countLimit, sizeLimit int) (events []*event.Event, nextToken []byte, err error) {
	if x.hasAll {
		return x.store.ListEvents(room, pageToken, countLimit, sizeLimit)
	}
	keys, err := x.listKeys(room[:], slices.Concat(room[:], pageToken), countLimit+1)
	for index, key := range keys {
		if index == countLimit || sizeLimit <= 0 {
			return events, key[len(room):], nil
		}
		value, err := x.store.getRow(append([]byte{prefixEvent}, key...))
		if value != nil {
			var decoded *event.Event
			decoded, err = decodeEvent(value)
			events, sizeLimit = append(events, decoded), sizeLimit-len(value)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return events, nil, err
}
