package node

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A failover ends the links to the other servers, and the next leader needs several round trips for new ones. If each leader
// pauses soon after its election, no link ever carries its backlog. A leader that keeps its term keeps its links too, so the
// followers wait longer while such pauses recur (P1, P8). See journal/repeated-leader-pauses.md.

const (
	// pauseExtension keeps the election timeout below limits.MaxLeaderStall.
	pauseExtension = 800 * time.Millisecond
	// pauseMemory is how soon after a short pause of a leader the next silence must begin to get pauseExtension.
	pauseMemory = 3 * time.Second
)

// recordLeaderPause must be called for each message of p, before p.heardAt is updated.
func (n *Node) recordLeaderPause(p *peer) {
	if silence := n.now.Sub(p.heardAt); p.report.GetIsLeader() && silence >= electionTimeout && silence < electionTimeout+pauseExtension {
		n.extensionEndsAt = n.now.Add(pauseMemory)
	}
}

// getTimeoutExtension returns what is added to electionTimeout, for a leader that was last heard at heardAt.
func (n *Node) getTimeoutExtension(heardAt clock.Time) time.Duration {
	if heardAt < n.extensionEndsAt {
		return pauseExtension
	}
	return 0
}

// isElectionDeferred reports whether Raft's election timer must stand still.
func (n *Node) isElectionDeferred() bool {
	heardAt := n.guard.lastLeaderContactAt
	return n.now.Sub(heardAt) < n.getTimeoutExtension(heardAt) && n.raft.BasicStatus().RaftState == raft.StateFollower
}
