package gateway

import (
	"maps"
	"net"
	"sync"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// addressConnectionCost allows an address one redial a second, with the health check that precedes a browser's.
// It is all that the joiners behind a member's NAT or proxy can gain.
const addressConnectionCost = limits.RedialInterval / 2

// memberAddressTable has the source addresses of the connections that were sent a resume mark. A browser can often not show its
// mark before the TLS handshake, so a new connection from such an address counts as having it (P6). See journal/bugs/overload/unmarked-device-in-overload.md.
// It is safe for concurrent use.
type memberAddressTable struct {
	mutex     sync.Mutex // guards byAddress
	byAddress map[string]*memberAddress
}

type memberAddress struct {
	// account is that of the latest connection. Its budget for unmarked connections is charged too, so that many addresses gain an account nothing.
	account         accountDigest
	connectionCount int
	closedAt        clock.Time
	budget          clock.Allowance
}

func (a *memberAddress) hasExpired(now clock.Time) bool {
	return a.connectionCount == 0 && now.Sub(a.closedAt) > limits.MaxSilence
}

// getSourceAddress returns the remote address of socket without its port, or "" if it has none.
func getSourceAddress(socket net.Conn) string {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	return host
}

// addConnection must be followed by one removeConnection of address.
func (t *memberAddressTable) addConnection(address string, account accountDigest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byAddress == nil {
		t.byAddress = map[string]*memberAddress{}
	}
	if t.byAddress[address] == nil {
		t.byAddress[address] = &memberAddress{}
	}
	added := t.byAddress[address]
	added.account, added.connectionCount = account, added.connectionCount+1
}

func (t *memberAddressTable) removeConnection(address string, now clock.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	removed := t.byAddress[address]
	removed.closedAt, removed.connectionCount = now, removed.connectionCount-1
}

// admitConnection counts one connection from address and returns its account, or reports false without counting.
func (t *memberAddressTable) admitConnection(address string, now clock.Time) (account accountDigest, isAdmitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.byAddress[address]
	if found == nil || found.hasExpired(now) {
		return account, false
	}
	return found.account, found.budget.TrySpend(now, addressConnectionCost, markBurst)
}

func (t *memberAddressTable) removeExpired(now clock.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.byAddress, func(_ string, listed *memberAddress) bool { return listed.hasExpired(now) })
}
