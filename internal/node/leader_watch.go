package node

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A follower suspects a leader that has sent neither a Raft message nor a disk notice for suspicionTimeout. It then grants votes, and
// says so in its reports. Once every reachable voter does, the first candidate campaigns. Nothing else depends on a suspicion, so
// one follower's lost packets cost nothing. Otherwise Raft elects after electionTimeout. See journal/decisions/failures/takeover.md.
//
// A failover ends the links to the other servers, and the next leader needs several round trips for new ones. If each leader
// pauses soon after its election, no link ever carries its backlog. A leader that keeps its term keeps its links too, so the
// followers wait longer while such pauses recur (P1, P8). See journal/bugs/nodes/repeated-leader-pauses.md.
const (
	// suspicionTimeout is five heartbeats. It exceeds a heartbeat and the delay of the first disk notice.
	suspicionTimeout = 500 * time.Millisecond
	// pauseExtension keeps the election timeout below limits.MaxLeaderStall.
	pauseExtension = 800 * time.Millisecond
	// pauseMemory is how soon after a short pause of a leader the next silence must begin to get pauseExtension.
	pauseMemory = 3 * time.Second
)

// leaderWatch is what a follower knows of its leader's silences.
type leaderWatch struct {
	// leader sent the last message of a leader. It is nil before the first.
	leader      *peer
	isSuspected bool
	// extensionEndsAt is pauseMemory after the last short pause of a leader.
	extensionEndsAt clock.Time
}

// recordSilence must be called for each message of a node that reports that it leads, with the time since its previous one.
func (w *leaderWatch) recordSilence(silence time.Duration, now clock.Time) {
	if silence >= suspicionTimeout && silence < electionTimeout+pauseExtension {
		w.extensionEndsAt = now.Add(pauseMemory)
	}
}

// getExtension returns what is added to electionTimeout, for a leader that was last heard at heardAt.
func (w *leaderWatch) getExtension(heardAt clock.Time) time.Duration {
	if heardAt < w.extensionEndsAt {
		return pauseExtension
	}
	return 0
}

// checkLeader runs at each tick.
func (n *Node) checkLeader() {
	w, heardAt, state := &n.leaderWatch, n.guard.lastLeaderContactAt, n.raft.BasicStatus().RaftState
	if state == raft.StateLeader {
		w.leader = nil
	}
	wasSuspected := w.isSuspected
	w.isSuspected = w.leader != nil && n.now.Sub(max(heardAt, w.leader.diskNoticeAt)) >= suspicionTimeout && w.getExtension(heardAt) == 0
	if w.isSuspected && !wasSuspected {
		_ = n.raft.ForgetLeader() // It cannot fail, and the leader's next message undoes it.
		n.sendReports()
	}
}

// isElectionDeferred reports whether Raft's election timer must stand still.
func (n *Node) isElectionDeferred() bool {
	heardAt := n.guard.lastLeaderContactAt
	return n.now.Sub(heardAt) < n.leaderWatch.getExtension(heardAt) && n.raft.BasicStatus().RaftState == raft.StateFollower
}
