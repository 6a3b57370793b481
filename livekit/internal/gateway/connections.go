package gateway

import (
	"context"
	"sync"

	"github.com/rollcall/rollcall/sfu"
)

// connectionTable has the proxied signalling connections. LiveKit's list of participants can lack one of them: a replaced
// participant deletes the row of its identity, which its successor may have written already.
type connectionTable struct {
	mutex  sync.Mutex // guards byRoom
	byRoom map[string]map[*connection]bool
}

type connection struct {
	id    sfu.MembershipID
	close context.CancelFunc
}

// addConnection lists a connection until the returned context ends.
func (t *connectionTable) addConnection(ctx context.Context, roomID string, id sfu.MembershipID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	added := &connection{id: id, close: cancel}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byRoom[roomID] == nil {
		t.byRoom[roomID] = make(map[*connection]bool)
	}
	t.byRoom[roomID][added] = true
	context.AfterFunc(ctx, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.deleteConnection(roomID, added)
	})
	return ctx, cancel
}

func (t *connectionTable) deleteConnection(roomID string, deleted *connection) {
	if delete(t.byRoom[roomID], deleted); len(t.byRoom[roomID]) == 0 {
		delete(t.byRoom, roomID)
	}
}

func (t *connectionTable) listMemberships(roomID string) map[sfu.MembershipID]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ids := make(map[sfu.MembershipID]bool, len(t.byRoom[roomID]))
	for listed := range t.byRoom[roomID] {
		ids[listed.id] = true
	}
	return ids
}

// takeConnections removes the connections of a membership from the table. The caller must close them.
func (t *connectionTable) takeConnections(roomID string, id sfu.MembershipID) (taken []*connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for listed := range t.byRoom[roomID] {
		if listed.id == id {
			t.deleteConnection(roomID, listed)
			taken = append(taken, listed)
		}
	}
	return taken
}
