// Package roomlist keeps each watcher of WatchMyRooms current. The event loop only tells a [Hub] which rooms have changed. Each
// watcher reads those from the store on its own goroutine, so a list of any length costs the loop the same, and loads no room.
package roomlist

import (
	"sync"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxWatcherCount bounds the streams of one user. The refusal is retryable, since some may be of connections that are lost.
const maxWatcherCount = 32

type watcherIndex[Key comparable] map[Key]map[*Watcher]struct{}

func (index watcherIndex[Key]) setWatcher(key Key, w *Watcher, isWatching bool) {
	if isWatching {
		if index[key] == nil {
			index[key] = make(map[*Watcher]struct{}, 1)
		}
		index[key][w] = struct{}{}
	} else if delete(index[key], w); len(index[key]) == 0 {
		delete(index, key)
	}
}

// Hub passes durable changes to the watchers. It is safe for concurrent use.
type Hub struct {
	// mutex guards the fields below, and Watcher.changes.
	mutex  sync.Mutex
	byUser watcherIndex[string]
	byRoom watcherIndex[store.RoomHash]
	// callSizes has the calls that are not empty.
	callSizes map[store.RoomHash]int
}

// NewHub returns a Hub without watchers.
func NewHub() *Hub {
	return &Hub{byUser: watcherIndex[string]{}, byRoom: watcherIndex[store.RoomHash]{}, callSizes: map[store.RoomHash]int{}}
}

// NotifyUser follows a change of a user's membership or notices in a room. For a change of the user's access, room is zero.
func (h *Hub) NotifyUser(userID string, room store.RoomHash) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	markChanged(h.byUser[userID], room, true)
}

// NotifyRoom follows a change of a room's listing.
func (h *Hub) NotifyRoom(room store.RoomHash) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	markChanged(h.byRoom[room], room, true)
}

// SetCallSizes takes the sizes that have changed.
func (h *Hub) SetCallSizes(sizes map[store.RoomHash]int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for room, size := range sizes {
		if h.callSizes[room] = size; size == 0 {
			delete(h.callSizes, room)
		}
		markChanged(h.byRoom[room], room, false)
	}
}

func markChanged(watchers map[*Watcher]struct{}, room store.RoomHash, needsRead bool) {
	for w := range watchers {
		w.changes[room] = w.changes[room] || needsRead
		clock.RaiseSignal(w.Changed)
	}
}

// AddWatcher returns a Watcher that must be closed.
func (h *Hub) AddWatcher(source Source, userID string) (*Watcher, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.byUser[userID]) >= maxWatcherCount {
		return nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, limits.QuietWatchTimeout, "user %s has reached its limit of %d WatchMyRooms streams", userID, maxWatcherCount)
	}
	w := &Watcher{Changed: make(chan struct{}, 1), hub: h, source: source, userID: userID, changes: map[store.RoomHash]bool{}, sent: map[store.RoomHash]*sentRoom{}}
	h.byUser.setWatcher(userID, w, true)
	return w, nil
}

func (h *Hub) followRoom(w *Watcher, room store.RoomHash, isFollowed bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.byRoom.setWatcher(room, w, isFollowed)
}

func (h *Hub) getCallSize(room store.RoomHash) uint32 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return uint32(h.callSizes[room])
}

func (h *Hub) takeChanges(w *Watcher) (changes map[store.RoomHash]bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	changes, w.changes = w.changes, map[store.RoomHash]bool{}
	return changes
}

// Close ends the notifications of w.
func (w *Watcher) Close() {
	for room := range w.sent {
		w.hub.followRoom(w, room, false)
	}
	w.hub.mutex.Lock()
	defer w.hub.mutex.Unlock()
	w.hub.byUser.setWatcher(w.userID, w, false)
}
