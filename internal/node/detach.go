package node

// NodeState.may_lack_unmirrored_writes makes Detach refuse. A node can be killed at any time, so it stores that field
// while its server acknowledges writes without a mirror, and clears it in a shutdown after which the others cannot commit.

// SetLacksMirror sets whether the server is ready while no mirror is connected.
func (l *Leadership) SetLacksMirror(lacksMirror bool) { l.lacksMirror.Store(lacksMirror) }

// trackUnmirroredWrites updates NodeState.may_lack_unmirrored_writes.
func (n *Node) trackUnmirroredWrites() error {
	mayLackWrites := n.log.state.MayLackUnmirroredWrites
	switch isLeaderReady, lacksMirror := n.getLeaderReadiness(); {
	case n.guard.isVerified && !n.canOthersCommit():
		mayLackWrites = false
	case lacksMirror:
		mayLackWrites = true
	case n.guard.isVerified && isLeaderReady && !n.isStopping:
		mayLackWrites = false
	}
	if mayLackWrites == n.log.state.MayLackUnmirroredWrites {
		return nil
	}
	n.log.state.MayLackUnmirroredWrites = mayLackWrites
	return n.saveLog(n.options.Store.NewBatch(), true)
}

func (n *Node) getLeaderReadiness() (isReady, lacksMirror bool) {
	if l := n.getLeadership(); l != nil {
		return *l.unreadyReason.Load() == "", l.lacksMirror.Load()
	}
	if p := n.findLeaderPeer(); p != nil {
		return p.report.UnreadyReason == "", p.report.LacksMirror
	}
	return false, false
}

// canOthersCommit reports whether a quorum without this node may commit an entry that it lacks. A learner may become a voter at any time.
func (n *Node) canOthersCommit() bool {
	voterCount, learnerCount, countsShutdowns := 0, 0, n.isStopping && !n.mayBePartitioned()
	for _, member := range n.group.Members {
		switch {
		case member.NodeId == n.log.state.NodeId || countsShutdowns && n.hasShutDown(n.peers[member.Address]):
		case member.IsVoter:
			voterCount++
		default:
			learnerCount++
		}
	}
	return voterCount+learnerCount > (len(n.listVoters())+learnerCount)/2
}

// mayBePartitioned reports whether a member is silent without having shut down. One that did shut down may then have started
// again without this node's knowledge.
func (n *Node) mayBePartitioned() bool {
	for _, member := range n.group.Members {
		if p := n.peers[member.Address]; member.NodeId != n.log.state.NodeId && !n.hasShutDown(p) && (p == nil || !n.isReachable(p)) {
			return true
		}
	}
	return false
}

// hasShutDown reports whether p, which may be nil, has announced its shutdown and stores no entry that this node lacks.
// Silence alone may be a partition. A node that is stopping begins no Leadership, but still follows another node's.
func (n *Node) hasShutDown(p *peer) bool {
	if p == nil || !p.report.GetIsStopping() || p.report.Term > n.log.state.Term || p.report.LastEntry.GetIndex() > n.log.state.LastIndex {
		return false
	}
	return !n.isReachable(p) || p.writer == nil || n.isGroupStopping() && !n.hearsLeader()
}
