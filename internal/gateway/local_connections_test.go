package gateway

import (
	"net"
	"net/http"
	"testing"

	"github.com/rollcall/rollcall/internal/platform/localsocket"
)

type userSocket struct {
	net.Conn
	user     localsocket.User
	isClosed bool
}

func (s *userSocket) Close() error {
	s.isClosed = true
	return nil
}

func TestOtherUsersDisplaceNoLocalCommand(t *testing.T) {
	const firstUser = 4_000_000
	for name, test := range map[string]struct {
		operator       localsocket.User
		otherUserCount int
	}{
		"one other user":              {firstUser - 1, 1},
		"a user with subordinate IDs": {0, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			table := &localConnectionTable{getUser: func(socket net.Conn) (localsocket.User, error) { return socket.(*userSocket).user, nil }}
			var sockets []*userSocket
			connect := func(user localsocket.User) *userSocket {
				socket := &userSocket{user: user}
				table.observeState(socket, http.StateNew)
				sockets = append(sockets, socket)
				return socket
			}
			startOtherRequests := func() {
				for index := range 1000 {
					table.observeState(connect(localsocket.User(firstUser+index%test.otherUserCount)), http.StateActive)
				}
			}
			startOtherRequests()
			first, second := connect(test.operator), connect(test.operator)
			startOtherRequests()
			openCount := 0
			for _, socket := range sockets {
				if !socket.isClosed {
					openCount++
				}
			}
			if first.isClosed || second.isClosed || openCount != maxLocalConnectionCount {
				t.Errorf("isClosed is %t and %t for the operator, and openCount is %d, expected false, false and %d", first.isClosed, second.isClosed, openCount, maxLocalConnectionCount)
			}
		})
	}
}

func TestLocalConnectionDisplacesNoRequestOfItsUser(t *testing.T) {
	table := &localConnectionTable{getUser: func(net.Conn) (localsocket.User, error) { return 0, nil }}
	sockets := make([]userSocket, maxLocalConnectionCount+2)
	for index := range sockets {
		if index == maxLocalConnectionCount+1 {
			table.observeState(&sockets[0], http.StateClosed)
		}
		table.observeState(&sockets[index], http.StateNew)
		table.observeState(&sockets[index], http.StateActive)
	}
	for index, socket := range sockets {
		if expected := index == maxLocalConnectionCount; socket.isClosed != expected {
			t.Errorf("isClosed is %t for connection %d, expected %t", socket.isClosed, index, expected)
		}
	}
}
