package link

import (
	"crypto/sha256"
	"encoding/hex"
	"net"
	"sync/atomic"
	"time"
)

// A peer's link that passes through a lost node would end only at its own timeout, which leaves no time for a new one (P1, P8).
// So the dialer of PurposePeer names itself in the TLS hello, and the leader ends the silent connections of a node that it has lost.

// computeNodeLabel returns a valid TLS server name for any address.
func computeNodeLabel(address string) string {
	digest := sha256.Sum256([]byte(address))
	return "node-" + hex.EncodeToString(digest[:16])
}

// forwardedConnection is an accepted connection of PurposePeer, or one of DialOutbound.
type forwardedConnection struct {
	net.Conn
	endpoint *Endpoint
	// nodeLabel is empty for a dialer of release 0.4.
	nodeLabel string
	// readStartedAt is nil unless Read waits.
	readStartedAt atomic.Pointer[time.Time]
}

func (e *Endpoint) trackForwarded(accepted net.Conn, nodeLabel string) net.Conn {
	tracked := &forwardedConnection{Conn: accepted, endpoint: e, nodeLabel: nodeLabel}
	e.forwarded.Store(tracked, nil)
	return tracked
}

func (c *forwardedConnection) Read(buffer []byte) (int, error) {
	c.readStartedAt.Store(new(time.Now()))
	defer c.readStartedAt.Store(nil)
	return c.Conn.Read(buffer)
}

func (c *forwardedConnection) Close() error {
	c.endpoint.forwarded.Delete(c)
	return c.Conn.Close()
}

// CloseSilentForwards closes each peer's connection through the node at address on which a read has waited for timeout.
func (e *Endpoint) CloseSilentForwards(address string, timeout time.Duration) {
	nodeLabel := computeNodeLabel(address)
	e.forwarded.Range(func(key, _ any) bool {
		tracked := key.(*forwardedConnection)
		if startedAt := tracked.readStartedAt.Load(); tracked.nodeLabel == nodeLabel && startedAt != nil && time.Since(*startedAt) >= timeout {
			tracked.Close()
		}
		return true
	})
}
