package replication

import (
	"crypto/sha256"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
)

// A stream's digest is extended as its events arrive in order. It is recomputed from the store after a second
// event arrives under one sequence number, and if the stored position is of an older format.

const (
	// maxHashCostPerTick is about 30 ms. A sequence number costs 1, and 1 more for each hashCostSize bytes.
	maxHashCostPerTick = 2000
	hashCostSize       = 8 << 10
)

// hashNextSequence extends the digest of position by the stored events of one sequence number, and returns the cost.
func (r *Room) hashNextSequence(position *stream.Position) int {
	events, size := r.history.ReadStream(position.Stream, position.Hashed, 1)
	ids := make([]event.ID, len(events))
	for index, signed := range events {
		ids[index] = sha256.Sum256(signed.Body)
	}
	position.ExtendDigest(ids...)
	return 1 + size/hashCostSize
}

// advanceDigests recomputes stale digests within budget, and reports whether any remain. Origins are served round-robin,
// because a malicious one can keep its own digest stale for ever.
func (m *Machine) advanceDigests(r *Room, budget *int) bool {
	for range r.Origins {
		r.hashingIndex = (r.hashingIndex + 1) % len(r.Origins)
		writer := r.Origins[r.hashingIndex]
		for _, position := range writer.Streams {
			if !position.IsDigestStale() {
				continue
			}
			for position.IsDigestStale() {
				if *budget <= 0 {
					return true
				}
				*budget -= r.hashNextSequence(position)
			}
			effects := m.getEffects()
			effects.Positions = append(effects.Positions, RoomPosition{r, position})
			m.awaitRenewal(writer)
			m.scheduleComparison(writer, position)
		}
	}
	return false
}

// scheduleAudit exchanges summaries with an origin whose stated digests conflict with this server's.
// Each side then fetches the other's branch of the stream.
func (m *Machine) scheduleAudit(o *Origin) {
	if !o.Streams.ConflictsWith(o.stated) {
		return
	}
	o.needsAnswer = true
	m.queueComparison(o.Room)
}
