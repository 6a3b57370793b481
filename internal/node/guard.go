package node

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// guard protects the Raft group from a node whose disk was rolled back, which that node cannot detect. It has
// forgotten terms, votes and entries. Each of those that mattered is known to a quorum that included the node, so
// it is known to at least one member of any majority that excludes the node. A starting node therefore takes three
// steps.
//
// Step 1: it handles no Raft message until such a majority has sent it reports. Step 2: it adopts their highest
// term, as if it had voted in it, and so follows no deposed leader. Step 3: it helps to elect no node, itself
// included, whose log is behind theirs.
//
// After guardTimeout without a leader it proceeds with the nodes that it can reach. Its vote is then unverified,
// and a leader elected with it replays the mirrors first. That leader may lack committed entries, so a node that
// has such an entry keeps its records for a replay (orphans.go), and starts again from a copy of the leader's
// store. A node with a new ID has forgotten nothing, and starts at step 3.
//
// Only a leader has links to other servers. So a node of a server with peers votes before that timeout, and its leader does
// not serve until the timeout, nor before it has the records of a node that has returned by then with a longer log.
type guard struct {
	// endsAt is that timeout if the node has voted early, and otherwise zero.
	endsAt clock.Time
	// floor is the last entry of the longest log in those reports.
	floor *pb.LogPosition
	// lastLeaderContactAt is the last message from a leader, or the node's start until hasHeardLeader is set.
	lastLeaderContactAt clock.Time
	hasHeardLeader      bool
	// isFloorVerified is set while floor comes from such a majority of verified nodes. The node is then as safe a voter as they are.
	isFloorVerified bool
	// isVerified is set once the node has caught up, either with a verified floor, or up to verifiedIndex with a
	// verified leader. It is cleared when the node gets the vote of an unverified node, or a message from an
	// unverified leader.
	isVerified    bool
	verifiedIndex uint64
	// hasCopyMark follows Store.HasNodeCopyMark (copies.go). It is cleared when the node is verified.
	hasCopyMark bool
	// isContinuous is defined in marker.go.
	isContinuous bool
}

const (
	// minTermGap exceeds the terms that ordinary elections use.
	minTermGap = 1 << 20
	// termGapRange makes it unlikely that two branches, each unaware of the other's gaps, end within minTermGap of each other.
	termGapRange = 1 << 36
	// maxCatchUpHold bounds extendHold for a node that hears the leader, and yet does not catch up.
	maxCatchUpHold = 30 * time.Second
)

func (g *guard) hasTimedOut(now clock.Time) bool {
	return now.Sub(g.lastLeaderContactAt) >= guardTimeout
}

// getGuardEndTime returns the timeout of a starting node. It is shorter if no node that this one has heard of has had a
// leader since its start.
func (n *Node) getGuardEndTime() clock.Time {
	hasHeardLeader := n.guard.hasHeardLeader
	for _, p := range n.peers {
		hasHeardLeader = hasHeardLeader || p.report.GetHasHeardLeader()
	}
	if hasHeardLeader {
		return n.guard.lastLeaderContactAt.Add(guardTimeout)
	}
	return n.guard.lastLeaderContactAt.Add(restartGuardTimeout)
}

// mayVoteEarly reports whether the node may skip step 1. A present leader may be deposed.
func (n *Node) mayVoteEarly() bool {
	for _, p := range n.peers {
		if n.isReachable(p) && p.report.HasLeader {
			return false
		}
	}
	reportCount, majority := n.countReports(n.options.Addresses)
	return reportCount+1 >= majority && n.now.Sub(n.guard.lastLeaderContactAt) >= earlyVoteDelay && len(n.options.Directory.Get().ListServers()) > 1
}

// getRemainingWait returns how long this node would still wait for silent nodes, had it not voted early.
func (g *guard) getRemainingWait(now clock.Time) time.Duration { return max(0, g.endsAt.Sub(now)) }

// startHold keeps an unverified leader from serving until the guard of each of its voters has timed out.
func (l *Leadership) startHold() {
	n := l.node
	remaining := n.guard.getRemainingWait(n.now)
	for _, p := range n.peers {
		if n.isReachable(p) {
			remaining = max(remaining, time.Duration(p.report.RemainingGuardMs)*time.Millisecond)
		}
	}
	if remaining > 0 && !l.IsIntact {
		l.inheritedEntry = &pb.LogPosition{Index: n.log.state.TermStarts[len(n.log.state.TermStarts)-1].Index - 1}
		l.inheritedEntry.Term, _ = n.log.Term(l.inheritedEntry.Index) // Zero, for a compacted entry, only prolongs the hold.
		l.GuardEndsAt = n.options.Clock.Now().Add(remaining)
		l.holdEndsAt.Store(int64(l.GuardEndsAt))
	}
}

// extendHold prolongs the hold while a node that has returned with a longer log catches up.
func (l *Leadership) extendHold() {
	n, now := l.node, l.node.options.Clock.Now()
	if !l.IsHeld(now) {
		return
	}
	for _, p := range n.peers {
		if !n.isReachable(p) || p.report.LastEntry.GetTerm() >= l.term {
			continue
		}
		// After an earlier election within the hold, inheritedEntry outranks that log.
		if p.divergedTerm != l.term && n.isInGroup(p) && (comparePositions(p.report.LastEntry, l.inheritedEntry) > 0 || !n.log.hasEntry(p.report.LastEntry)) {
			p.divergedTerm, p.divergedAt = l.term, n.now
		}
		timeout := maxCatchUpHold
		if !p.report.HasLeader {
			timeout = silenceTimeout // It does not receive, and counts as silent.
		}
		if p.divergedTerm == l.term && p.report.Problem == "" && n.now.Sub(p.divergedAt) < timeout {
			l.holdEndsAt.Store(max(l.holdEndsAt.Load(), int64(now.Add(orphanDelay))))
		}
	}
}

// IsHeld reports whether the user of Store must not serve yet, because a silent node may have writes that it lacks.
func (l *Leadership) IsHeld(now clock.Time) bool { return int64(now) < l.holdEndsAt.Load() }

// countReports returns how many of the nodes at addresses are reachable, other than this one, and the size of their majority.
func (n *Node) countReports(addresses []string) (reportCount, majority int) {
	for _, address := range addresses {
		if p := n.peers[address]; p != nil && n.isReachable(p) {
			reportCount++
		}
	}
	return reportCount, len(addresses)/2 + 1
}

// hasEnoughReports reports whether step 1 of the guard is complete. The stored member list may have been rolled
// back too, so it also needs a majority of the configured addresses.
func (n *Node) hasEnoughReports() bool {
	reportCount, majority := n.countReports(n.options.Addresses)
	if n.now >= n.getGuardEndTime() {
		return reportCount+1 >= majority
	}
	return n.hearsMajorityOfOthers() && (!n.mayLackLatestTerm() || reportCount == len(n.options.Addresses)-1)
}

func (n *Node) hearsMajorityOfOthers() bool {
	return !slices.ContainsFunc([][]string{n.listVoters(), n.options.Addresses}, func(addresses []string) bool {
		reportCount, majority := n.countReports(addresses)
		return reportCount < min(majority, len(addresses)-1)
	})
}

// summarizeReports returns the highest term of the reachable nodes of the group, and the longest log of those on this node's branch.
func (n *Node) summarizeReports() (term uint64, lastEntry *pb.LogPosition) {
	for _, p := range n.peers {
		if n.isInGroup(p) {
			term = max(term, p.report.Term)
			if !n.isOnOtherBranch(p) {
				lastEntry = slices.MaxFunc([]*pb.LogPosition{lastEntry, p.report.LastEntry}, comparePositions)
			}
		}
	}
	return term, lastEntry
}

func (n *Node) hearsLeader() bool {
	for _, p := range n.peers {
		if n.isInGroup(p) && p.report.IsLeader {
			return true
		}
	}
	return false
}

// rejoinGroup performs step 2 of the guard, and starts Raft.
func (n *Node) rejoinGroup() error {
	var term uint64
	term, n.guard.floor = n.summarizeReports()
	verifiedCount := n.countVoters(func(p *peer) bool { return p.isVerified && !n.isOnOtherBranch(p) })
	// One of such a majority has each committed entry, unless this node is on another branch.
	n.guard.isFloorVerified = verifiedCount > len(n.listVoters())/2 && comparePositions(n.guard.floor, n.log.getCommittedEntry()) >= 0
	if n.hasGroupState() && !n.hearsMajorityOfOthers() && !n.hearsLeader() || n.mayLackLatestTerm() {
		// The silent nodes may know later terms, so skip far ahead. If a term were reused, Raft would treat two
		// different entries with the same term and index as equal.
		term = max(term, n.log.state.Term) + minTermGap + drawID()%termGapRange
	}
	if state := n.log.state; term >= state.Term {
		state.Term, state.Vote = term, state.NodeId
	}
	if err := n.saveLog(n.options.Store.NewBatch(), true); err != nil {
		return err
	}
	return n.startRaft()
}

func (n *Node) advanceGuard() error {
	g := &n.guard
	n.conflict.advance(n)
	if g.floor != nil && g.hasTimedOut(n.now) && n.hasEnoughReports() {
		_, reachable := n.summarizeReports()
		if comparePositions(reachable, g.floor) < 0 {
			// The node with the longest log is gone, so the next election may lack committed entries.
			return n.rejoinGroup()
		}
		g.floor, g.isFloorVerified = reachable, false
	}
	if comparePositions(n.log.getLastEntry(), g.floor) >= 0 {
		g.floor, g.isVerified, g.isFloorVerified = nil, g.isVerified || g.isFloorVerified, false
	}
	if l := n.leadership; l != nil {
		l.extendHold()
		g.isVerified = l.isVerified.Load() && !l.IsHeld(n.options.Clock.Now())
	} else if leader := n.findLeaderPeer(); leader != nil && leader.isVerified && !g.isVerified && g.verifiedIndex == 0 {
		g.verifiedIndex = leader.report.AppliedIndex
	}
	if g.verifiedIndex != 0 && n.group.Applied.Index >= g.verifiedIndex && n.leadership == nil {
		g.isVerified, g.verifiedIndex = true, 0
	}
	n.updateMarker()
	if g.isVerified && g.hasCopyMark {
		g.hasCopyMark = false
		return n.options.Store.ClearNodeCopy()
	}
	return nil
}

// isFirstCandidate reports whether there is no leader, and this node is the best to become it. Only that node skips Raft's random
// wait of up to another electionTimeout, so no vote is split.
func (n *Node) isFirstCandidate() bool {
	state := n.raft.BasicStatus().RaftState
	hasRecentLeader := n.guard.hasHeardLeader && !n.leaderWatch.isSuspected && n.now.Sub(n.guard.lastLeaderContactAt) < electionTimeout+n.leaderWatch.getExtension(n.guard.lastLeaderContactAt)
	if state != raft.StateFollower && state != raft.StatePreCandidate || hasRecentLeader || state == raft.StatePreCandidate && n.tickCount%heartbeatTickCount != 0 {
		return false
	}
	voters, heardCount := n.listVoters(), countTrue(n.guard.hasHeardLeader)
	var candidates []*peer
	for _, address := range voters {
		if p := n.peers[address]; p != nil && n.isInGroup(p) && !p.report.IsStopping && !n.isOnOtherBranch(p) && (!n.leaderWatch.isSuspected || p != n.leaderWatch.leader) {
			candidates, heardCount = append(candidates, p), heardCount+countTrue(p.report.HasHeardLeader)
		}
	}
	for _, p := range candidates {
		// Prefer a node that has heard from a leader, because one that has just started lacks the leases. The
		// longer log takes precedence only if the nodes that have heard from a leader are not a majority.
		leaseOrder := countTrue(p.report.HasHeardLeader) - countTrue(n.guard.hasHeardLeader)
		order := cmp.Or(comparePositions(p.report.LastEntry, n.log.getLastEntry()), leaseOrder)
		if heardCount > len(voters)/2 {
			order = cmp.Or(leaseOrder, order)
		}
		problemOrder := countTrue(n.getProblem() != "") - countTrue(p.report.Problem != "")
		if p.report.HasLeader && !p.report.SuspectsLeader || cmp.Or(order, problemOrder, cmp.Compare(n.options.Address, p.address)) > 0 {
			return false
		}
	}
	reportCount, majority := n.countReports(voters)
	return reportCount+1 >= majority
}

func countTrue(value bool) int {
	if value {
		return 1
	}
	return 0
}

func (g *guard) clearVerification() {
	g.isFloorVerified, g.isVerified, g.verifiedIndex = false, false, 0
}

// contradictsLeader reports whether the log of a message's leader differs from the committed part of this node's
// log. Raft assumes that this cannot happen, and would acknowledge that part without comparing it. leaderEntry is
// one more entry of the leader's log, or nil.
func (n *Node) contradictsLeader(message *raftpb.Message, leaderEntry *pb.LogPosition) bool {
	committed, snapshot := n.log.getCommittedEntry(), message.GetSnapshot().GetMetadata()
	isContradicted := func(term, index uint64) bool {
		if index > committed.Index {
			return term != 0 && term < committed.Term
		}
		return term > committed.Term || !n.log.hasEntry(&pb.LogPosition{Term: term, Index: index})
	}
	return isContradicted(leaderEntry.GetTerm(), leaderEntry.GetIndex()) || isContradicted(message.GetLogTerm(), message.GetIndex()) ||
		isContradicted(snapshot.GetTerm(), snapshot.GetIndex()) ||
		slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool { return isContradicted(entry.GetTerm(), entry.GetIndex()) })
}

// leaveGroup discards the node's Raft state, so that it joins again like a node with an empty disk. That is not
// saved: after a restart the node finds the contradiction again.
func (n *Node) leaveGroup() error {
	n.options.Logger.Warn("the leader was elected without entries that this node has committed; copying its store, and sending it their records")
	batch := n.options.Store.NewBatch()
	if err := n.keepUnappliedEntries(batch); err != nil {
		return err
	}
	n.endLeadership()
	n.guard.clearVerification()
	n.raft, n.hasDrawnID = nil, false
	previous := n.log.state
	n.log.state, n.group = newEmptyState()
	if n.conflict.isYielding {
		previous.TermStarts, previous.LastIndex, previous.CommitIndex = n.log.state.TermStarts, 0, 0
		n.log.state = previous
	}
	n.updateMarker()
	if err := n.options.Store.Apply(batch); err != nil || !n.conflict.isYielding {
		return err
	}
	return n.startRaft()
}

// mayCampaign reports whether the node may stand for election. It and mayHandle implement step 3 of the guard.
func (n *Node) mayCampaign() bool {
	return n.guard.floor == nil && !n.isStopping && !n.conflict.isYielding
}

func (n *Node) mayHandle(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate, lastEntry := n.findPeerByID(message.GetFrom()), &pb.LogPosition{Term: message.GetLogTerm(), Index: message.GetIndex()}
		return comparePositions(lastEntry, n.guard.floor) >= 0 && (!n.isOnOtherBranch(candidate) || n.conflict.isYielding)
	case raftpb.MsgTimeoutNow:
		return n.mayCampaign()
	default:
		return true
	}
}
