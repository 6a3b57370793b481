// Package eventindex gives a server's events the one order that WatchEvents needs. Streams order only the events of one room and
// origin, and the mirrored log lacks other servers' call events. So an [Index] numbers each call event when it is stored, and each control
// event when the graph accepts it, in the same batch. An entry is only a key: deleting the event deletes all that it says.
//
// The index is empty, and costs nothing, until the first call of WatchEvents. A cursor is an entry's number and the run that wrote
// it. A restored store that has this entry has all earlier ones, and indexes again whatever it fetches afterwards.
package eventindex

import (
	"sync"

	"github.com/rollcall/rollcall/internal/core/loopstate"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
)

// Index writes the entries. Its methods, except GetDurable, run on the core's event loop.
type Index struct {
	loop  *loopstate.State
	runID uint64
	// lastNumber is 0 while the index is empty. publishedNumber is that of the last Publish.
	lastNumber, publishedNumber uint64

	// mutex guards the fields below.
	mutex         sync.Mutex
	durableNumber uint64
	advanced      chan struct{}
}

// New returns an Index that continues from the store. runID must differ from that of every earlier run.
func New(loop *loopstate.State, runID uint64) (*Index, error) {
	lastNumber, err := store.FindLastIndexNumber(loop.Store)
	return &Index{loop: loop, runID: runID, lastNumber: lastNumber, advanced: make(chan struct{})}, err
}

func (x *Index) addEntry(entry store.IndexEntry) {
	x.lastNumber++
	entry.Number, entry.RunID, entry.WrittenAt = x.lastNumber, x.runID, x.loop.ElapsedClock.PeekTimeAt(x.loop.Now)
	store.PutIndexEntry(x.loop.GetWrites(), &entry)
}

// Start makes the index record every later event, and returns the number of its last entry.
func (x *Index) Start() uint64 {
	if x.lastNumber == 0 {
		x.addEntry(store.IndexEntry{})
	}
	return x.lastNumber
}

// AddCallEvent follows the storing of a call event.
func (x *Index) AddCallEvent(hash store.RoomHash, stored *event.Event) {
	if x.lastNumber != 0 {
		var entry store.IndexEntry
		entry.SetCallEvent(hash, stored)
		x.addEntry(entry)
	}
}

// AddGap stands for the entries that a restored store has lost, and cannot write again because their events are deleted.
func (x *Index) AddGap(hash store.RoomHash) {
	if x.lastNumber != 0 {
		var entry store.IndexEntry
		entry.SetDeletedEvents(hash)
		x.addEntry(entry)
	}
}

// AddControlEvent follows the attachment of a control event to state.
func (x *Index) AddControlEvent(hash store.RoomHash, state *room.Graph, id event.ID) {
	if x.lastNumber != 0 && room.IsAccepted(state, id) {
		var entry store.IndexEntry
		entry.IsOverridden = !state.HasTakenEffect(id)
		entry.SetControlEvent(hash, id)
		x.addEntry(entry)
	}
}

// Publish is part of each finalisation.
func (x *Index) Publish() {
	if number := x.lastNumber; number != x.publishedNumber {
		x.publishedNumber = number
		x.loop.Pipeline.AddEffect(func() {
			x.mutex.Lock()
			defer x.mutex.Unlock()
			close(x.advanced)
			x.durableNumber, x.advanced = number, make(chan struct{})
		})
	}
}

// GetDurable returns the last number that may be read, and a channel that is closed when that grows.
func (x *Index) GetDurable() (number uint64, advanced <-chan struct{}) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.durableNumber, x.advanced
}
