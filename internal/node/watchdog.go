package node

import (
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Run blocks while its disk does. The code in this file tells the other nodes so, and takes the node out of service
// once they continue without it. Only extendDiskWaits runs on the goroutine of Run.

const (
	watchdogInterval = heartbeatTickCount * tickInterval
	// diskNoticeDelay is the duration of a round from which the other nodes are told of it, and diskNoticeTimeout the age
	// from which such a notice no longer counts.
	diskNoticeDelay   = 2 * watchdogInterval
	diskNoticeTimeout = 3 * watchdogInterval
	// maxDiskWait is the duration of a round from which the node counts as lost, even if no majority remains.
	maxDiskWait = 10 * time.Second

	blockedReason = "this node's disk does not respond"
	// SlowDiskProblem is the NodeStatus.problem of a node whose fsyncs are slow.
	SlowDiskProblem = "its disk is slow"
)

// watchdog measures the current round of Run. It counts intervals, so a pause of the process adds only one.
type watchdog struct{ intervalCount atomic.Int64 }

func (w *watchdog) getRoundDuration() time.Duration {
	return time.Duration(w.intervalCount.Load()) * watchdogInterval
}

// IsInDiskWait reports whether Run is blocked, and has been for less than maxDuration.
func (n *Node) IsInDiskWait(maxDuration time.Duration) bool {
	duration := n.watchdog.getRoundDuration()
	return duration >= diskNoticeDelay && duration < maxDuration
}

// runWatchdog returns when Run ends.
func (n *Node) runWatchdog() {
	for n.options.Clock.Sleep(n.ctx, watchdogInterval) == nil {
		n.watchdog.intervalCount.Add(1)
		switch duration := n.watchdog.getRoundDuration(); {
		case duration >= maxDiskWait:
			n.publishOutOfService(blockedReason, nil)
		case duration > diskNoticeDelay:
			for _, writer := range n.status.Load().noticeWriters {
				writer.Send(&pb.NodeMessage{Address: n.options.Address, Body: &pb.NodeMessage_IsWaitingForDisk{IsWaitingForDisk: true}})
			}
		}
	}
}

// checkReplacement takes a blocked node out of service if message shows a leader that continues without it. The duration
// of the round is not enough, since a server whose disks are all slow keeps its calls.
func (n *Node) checkReplacement(message *pb.NodeMessage) {
	report, status := message.GetReport(), n.status.Load()
	if !report.GetIsLeader() || n.watchdog.getRoundDuration() < silenceTimeout || message.GroupId != status.groupID || report.Term < status.Term {
		return
	}
	if status.IsLeader || n.isListedAsUnreachable(report) {
		n.publishOutOfService(blockedReason, message)
	}
}

func (n *Node) isListedAsUnreachable(report *pb.NodeReport) bool {
	return slices.ContainsFunc(report.Nodes, func(listed *pb.NodeStatus) bool { return listed.Address == n.options.Address && !listed.IsReachable })
}

// publishOutOfService ends the Leadership, if any, and publishes the node as cut off until its next tick. fromLeader is a
// report of the present leader, or nil.
func (n *Node) publishOutOfService(reason string, fromLeader *pb.NodeMessage) {
	n.publishMutex.Lock()
	defer n.publishMutex.Unlock()
	status, previous := *n.status.Load(), n.leader.Load()
	if previous.Leadership != nil {
		previous.Leadership.cancel(ErrDeposed)
		status.Nodes = nil
		n.replaceLeader("", 0, nil)
	}
	if report := fromLeader.GetReport(); report != nil {
		status.Term, status.Nodes = report.Term, report.Nodes
		n.replaceLeader(fromLeader.Address, report.Term, nil)
	}
	status.IsLeader, status.IsCutOff, status.UnreadyReason = false, true, reason
	n.status.Store(&status)
}

// postMessage is post for input from a stream. It drops input if Run is blocked and its queue is full, so that the
// stream is still read. Raft repeats lost messages.
func (n *Node) postMessage(input func() error) {
	if len(n.inputs) < cap(n.inputs) || n.watchdog.getRoundDuration() < silenceTimeout {
		n.post(input)
	}
}

func (n *Node) isWaitingForDisk(p *peer) bool {
	return p.hasDiskNotice && n.now.Sub(p.diskNoticeAt) < diskNoticeTimeout
}

// extendDiskWaits reports whether a majority needs voters that wait for their disks, and then counts those as heard. Raft's
// timers must stand still meanwhile: a vote or an acknowledgement takes an fsync, which may exceed electionTimeout.
func (n *Node) extendDiskWaits() bool {
	voters, activeCount := n.listVoters(), 0
	var waiting []*peer
	for _, address := range voters {
		switch p := n.peers[address]; {
		case p != nil && n.isWaitingForDisk(p):
			waiting = append(waiting, p)
		case address == n.options.Address || p != nil && n.isReachable(p):
			activeCount++
		}
	}
	if activeCount > len(voters)/2 || activeCount+len(waiting) <= len(voters)/2 {
		return false
	}
	for _, p := range waiting {
		p.heardAt = n.now
	}
	return true
}
