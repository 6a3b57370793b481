package store

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// A batch that deletes personal data also writes a scope: the key ranges whose old versions the next purge must remove. Each node
// applies that row, and deletes its own copy after its purge.

const (
	// purgeScopePrefix is followed by a random name. The value is an encoded []keyRange, or empty for all of purgedPrefixes.
	purgeScopePrefix = "N/purge-scope/"
	// maxPrefixRangeCount is the ranges of one prefix above which compacting all of it costs less.
	maxPrefixRangeCount = 32
	// maxScopeRangeCount bounds one row.
	maxScopeRangeCount = 256
)

// keyRange excludes End, and has keys of one prefix.
type keyRange struct{ Start, End []byte }

func newPrefixRange(prefix byte) keyRange { return keyRange{[]byte{prefix}, []byte{prefix + 1}} }

// purgeScope collects the scope of one batch.
type purgeScope struct {
	ranges     []keyRange
	isWhole    bool
	hasRequest bool
}

func (s *purgeScope) addRange(start, end []byte) {
	if s.isWhole = s.isWhole || len(s.ranges) == maxScopeRangeCount; !s.isWhole {
		s.ranges = append(s.ranges, keyRange{start, end})
	}
}

func (s *purgeScope) addKey(key []byte) { s.addRange(key, append(slices.Clip(key), 0)) }

// writePurgeScope is the last write to b.
func writePurgeScope(b *Batch) {
	var encoded []byte
	if !b.purge.isWhole {
		if len(b.purge.ranges) == 0 {
			return
		}
		encoded, _ = json.Marshal(b.purge.ranges) // Every field has an encoding.
	}
	b.putRow([]byte(purgeScopePrefix+rand.Text()), encoded)
}

// PurgeMembership adds to the next purge the rows of a membership that were deleted when it ended. lastJoinKey is nil, or the
// device key of the Expiry that has had its join's times.
func (b *Batch) PurgeMembership(room RoomHash, id event.MembershipID, lastJoinKey []byte) {
	b.purge.addKey(encodeMembershipKey(prefixLive, room, id))
	if lastJoinKey != nil {
		b.purge.addKey(encodeIDKey(prefixJoinRecord, id[:]))
		b.purge.addKey(encodeIDKey(prefixExpiry, lastJoinKey))
	}
}

// WidenPurge makes the next purge cover everything that is deleted up to this batch.
func (b *Batch) WidenPurge() { b.purge.isWhole = true }

// readPurgeScope returns the ranges to compact, in order, and the keys of the rows that ask for them.
func readPurgeScope(s *Store, isWhole bool) (ranges []keyRange, rowKeys [][]byte, err error) {
	byPrefix := map[byte][]keyRange{}
	err = s.scanRows([]byte(purgeScopePrefix), []byte(purgeScopePrefix), func(key, value []byte) (bool, error) {
		rowKeys, isWhole = append(rowKeys, bytes.Clone(key)), isWhole || len(value) == 0
		if isWhole {
			return true, nil
		}
		var stored []keyRange
		if err := json.Unmarshal(value, &stored); err != nil {
			return false, fmt.Errorf("decode the scope of a purge: %w", err)
		}
		for _, listed := range stored {
			if prefix := listed.Start[0]; len(byPrefix[prefix]) <= maxPrefixRangeCount {
				byPrefix[prefix] = append(byPrefix[prefix], listed)
			}
		}
		return true, nil
	})
	for _, prefix := range purgedPrefixes {
		// The replicated log has a copy of each recent write, and it, the fetched records and the decisions on knocks are small.
		if isWhole || prefix == nodeEntryPrefix[0] || prefix == FetchedRecords[0] || prefix == prefixKnockDecision || len(byPrefix[prefix]) > maxPrefixRangeCount {
			byPrefix[prefix] = []keyRange{newPrefixRange(prefix)}
		}
		slices.SortFunc(byPrefix[prefix], func(a, b keyRange) int { return bytes.Compare(a.Start, b.Start) })
		ranges = append(ranges, byPrefix[prefix]...)
	}
	return ranges, rowKeys, err
}

// purgeScopeStep makes a request of an earlier format, which has no scope, cover everything.
var purgeScopeStep = migrationStep{name: "purge-scope", prefix: purgeRequestKey, convertRow: func(m migration, _, _ []byte) error {
	m.batch.WidenPurge()
	return nil
}}
