package gateway

import (
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/rollcall/rollcall/internal/platform/localsocket"
)

// maxLocalConnectionCount keeps the users of this machine from taking the descriptors that are reserved for the store.
const maxLocalConnectionCount = 64

// localConnectionTable shares maxLocalConnectionCount among the users of this machine. It is safe for concurrent use.
//
// Invariant: a user's connection displaces none of a user who has fewer, and an unprivileged user's displaces none of a privileged one.
type localConnectionTable struct {
	getUser func(net.Conn) (localsocket.User, error)

	mutex sync.Mutex
	// connections is in the order of arrival.
	connections []localConnection
}

type localConnection struct {
	socket     net.Conn
	user       localsocket.User
	hasRequest bool
}

// observeState is an http.Server.ConnState.
func (t *localConnectionTable) observeState(socket net.Conn, state http.ConnState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch index := slices.IndexFunc(t.connections, func(listed localConnection) bool { return listed.socket == socket }); {
	case state == http.StateNew:
		t.addConnection(socket)
	case index < 0:
	case state == http.StateClosed || state == http.StateHijacked:
		t.connections = slices.Delete(t.connections, index, index+1)
	default:
		t.connections[index].hasRequest = state == http.StateActive
	}
}

func (t *localConnectionTable) addConnection(socket net.Conn) {
	user, err := t.getUser(socket)
	if err != nil {
		socket.Close()
		return
	}
	if t.connections = append(t.connections, localConnection{socket: socket, user: user}); len(t.connections) > maxLocalConnectionCount {
		index := t.selectEvictedIndex()
		t.connections[index].socket.Close()
		t.connections = slices.Delete(t.connections, index, index+1)
	}
}

// selectEvictedIndex prefers an unprivileged user, then the user with the most connections, then a connection without a request,
// and then the oldest.
func (t *localConnectionTable) selectEvictedIndex() (evictedIndex int) {
	counts := make(map[localsocket.User]int)
	for _, listed := range t.connections {
		counts[listed.user]++
	}
	var greatestRank []int
	for index, listed := range t.connections {
		rank := []int{0, counts[listed.user], 0}
		if !listed.user.IsPrivileged() {
			rank[0] = 1
		}
		if !listed.hasRequest {
			rank[2] = 1
		}
		if slices.Compare(rank, greatestRank) > 0 {
			evictedIndex, greatestRank = index, rank
		}
	}
	return evictedIndex
}
