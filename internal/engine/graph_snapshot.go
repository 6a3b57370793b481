package engine

import (
	"encoding/binary"

	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
)

// A snapshot keeps the time of a room's next load linear in its graph. Each tick writes one chunk of it,
// while the graph goes on taking events.

// snapshotChunkSize bounds the time for which a snapshot holds the mutex, and its share of an fsync.
const snapshotChunkSize = 512 << 10

// snapshotWriter is a snapshot in progress.
type snapshotWriter struct {
	encoder *roomgraph.SnapshotEncoder
	cursor  store.SnapshotCursor
}

// saveGraphSnapshot starts a snapshot if the graph needs one.
func (e *Engine) saveGraphSnapshot(r *room) {
	if r.control.snapshot == nil && r.control.NeedsSnapshot() {
		e.startGraphSnapshot(r)
	}
}

func (e *Engine) startGraphSnapshot(r *room) {
	cursor, err := e.getStore().StartGraphSnapshot(r.hash)
	e.checkStore(err)
	e.getWrites().AppendGraphSnapshot(&cursor, r.control.encodeSnapshotPrefix(), false)
	if r.control.snapshot = (&snapshotWriter{r.control.StartSnapshot(), cursor}); e.advanceGraphSnapshot(r) {
		e.markTimed(r)
	}
}

// advanceGraphSnapshot writes the next chunk, if there is one, and reports whether another follows.
func (e *Engine) advanceGraphSnapshot(r *room) bool {
	writer := r.control.snapshot
	if writer == nil {
		return false
	}
	chunk, isLast := writer.encoder.EncodeChunk(snapshotChunkSize)
	if e.getWrites().AppendGraphSnapshot(&writer.cursor, chunk, isLast); isLast {
		r.control.snapshot = nil
	}
	return !isLast
}

// encodeSnapshotPrefix makes a snapshot valid only until the next suspension, which removes events.
func (g *controlGraph) encodeSnapshotPrefix() []byte {
	return binary.AppendUvarint(nil, uint64(g.loadedSuspendedCount))
}
