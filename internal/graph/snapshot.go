package graph

import (
	"encoding/binary"

	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
)

// A snapshot keeps the time of a room's next load linear in its graph. Each tick writes one chunk of it,
// while the graph goes on taking events.

// snapshotChunkSize bounds a snapshot's share of an iteration and of an fsync.
const snapshotChunkSize = 512 << 10

// snapshotWriter is a snapshot in progress.
type snapshotWriter struct {
	encoder *room.SnapshotEncoder
	cursor  store.SnapshotCursor
}

// advanceSnapshot starts a snapshot if the graph needs one, and writes its next chunk.
func (g *Graph) advanceSnapshot() {
	if g.snapshot == nil && g.current.NeedsSnapshot() {
		g.startSnapshot()
	}
	if g.snapshot == nil {
		return
	}
	chunk, isLast := g.snapshot.encoder.EncodeChunk(snapshotChunkSize)
	g.writeSnapshotChunk(chunk, isLast)
	if isLast {
		g.snapshot = nil
	}
}

func (g *Graph) startSnapshot() {
	g.pool.options.FlushWrites()
	cursor, err := g.pool.options.Store.StartGraphSnapshot(g.hash)
	g.recordFailure(err)
	g.checkFailure()
	g.snapshot = &snapshotWriter{g.current.StartSnapshot(), cursor}
	g.writeSnapshotChunk(g.current.encodeSnapshotPrefix(), false)
}

func (g *Graph) writeSnapshotChunk(chunk []byte, isLast bool) {
	cursor := &g.snapshot.cursor
	g.addWrite(func(writes *store.Batch) { writes.AppendGraphSnapshot(cursor, chunk, isLast) })
}

// encodeSnapshotPrefix makes a snapshot valid only until the next suspension, which removes events.
func (d *dag) encodeSnapshotPrefix() []byte {
	prefix := binary.AppendUvarint(nil, uint64(d.suspendedCount))
	if order := d.owner.pool.options.KeyOrder; order != nil {
		return append(prefix, order.GetKeyOrderID()...)
	}
	return prefix
}
