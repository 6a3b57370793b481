package requests

import "slices"

// watcherIndex finds the watchers of a room without testing the others. Only iterations use it.
type watcherIndex struct {
	ofAllRooms []*watcher
	// byRoomID has no empty slices.
	byRoomID map[string][]*watcher
}

func (x *watcherIndex) addWatcher(w *watcher) {
	if len(w.roomIDs) == 0 {
		x.ofAllRooms = append(x.ofAllRooms, w)
	} else if x.byRoomID == nil {
		x.byRoomID = make(map[string][]*watcher, len(w.roomIDs))
	}
	for roomID := range w.roomIDs {
		x.byRoomID[roomID] = append(x.byRoomID[roomID], w)
	}
}

func (x *watcherIndex) removeWatcher(w *watcher) {
	isRemoved := func(candidate *watcher) bool { return candidate == w }
	x.ofAllRooms = slices.DeleteFunc(x.ofAllRooms, isRemoved)
	for roomID := range w.roomIDs {
		if remaining := slices.DeleteFunc(x.byRoomID[roomID], isRemoved); len(remaining) > 0 {
			x.byRoomID[roomID] = remaining
		} else {
			delete(x.byRoomID, roomID)
		}
	}
}

// listWatchers returns the watchers of roomID. The caller must not modify the slice, which is valid until the index changes.
func (x *watcherIndex) listWatchers(roomID string) []*watcher {
	ofRoom := x.byRoomID[roomID]
	if len(ofRoom) == 0 {
		return x.ofAllRooms
	}
	return append(slices.Clip(ofRoom), x.ofAllRooms...)
}
