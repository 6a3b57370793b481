package engine

import (
	"crypto/sha256"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
)

// A digest follows the events that arrive in order. After a second event under one sequence number,
// and for a short position row, it is computed again from the store.

// tickHashTime is the time into a tick at which hashing stops.
const tickHashTime = tickInterval / 3

// hashNextSequence extends the digest of position by the stored events of one sequence number.
func (e *Engine) hashNextSequence(r *room, position *stream.Position) {
	events, _, err := e.getStore().ReadStream(r.hash, position.Stream, position.Hashed, 1)
	if e.checkStore(err); e.err != nil {
		return
	}
	ids := make([]event.ID, len(events))
	for index, signed := range events {
		ids[index] = sha256.Sum256(signed.Body)
	}
	position.ExtendDigest(ids...)
}

// advanceDigests works on stale digests, and reports whether any remain. Origins take turns, because
// one of them can keep its own digest stale.
func (e *Engine) advanceDigests(r *room) bool {
	hasTime := func() bool { return e.options.Clock.Now().Sub(e.now) < tickHashTime }
	for range r.origins {
		r.hashingIndex = (r.hashingIndex + 1) % len(r.origins)
		writer := r.origins[r.hashingIndex]
		for _, position := range writer.streams {
			if !position.IsDigestStale() {
				continue
			}
			for position.IsDigestStale() {
				if !hasTime() || e.err != nil {
					return true
				}
				e.hashNextSequence(r, position)
			}
			e.getWrites().PutPosition(r.hash, position)
			e.awaitRenewal(writer)
			e.scheduleComparison(writer)
		}
	}
	return false
}

// scheduleAudit exchanges summaries with an origin whose stated digests conflict with this server's.
// Each side then fetches the other's branch of the stream.
func (e *Engine) scheduleAudit(o *origin) {
	if !o.streams.ConflictsWith(o.stated) {
		return
	}
	o.needsAnswer = true
	e.queueComparison(o.room)
}
