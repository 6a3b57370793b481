package rooms

import "iter"

// Selection is a set of room IDs. An empty one selects every room.
type Selection map[string]bool

// Includes reports whether s selects roomID.
func (s Selection) Includes(roomID string) bool { return len(s) == 0 || s[roomID] }

// ListSelected yields the entries of byRoomID that selection includes, in no particular order. It iterates over the smaller of the two maps.
func ListSelected[V any](selection Selection, byRoomID map[string]V) iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
		if len(selection) == 0 || len(byRoomID) < len(selection) {
			for roomID, value := range byRoomID {
				if selection.Includes(roomID) && !yield(roomID, value) {
					return
				}
			}
			return
		}
		for roomID := range selection {
			if value, isFound := byRoomID[roomID]; isFound && !yield(roomID, value) {
				return
			}
		}
	}
}
