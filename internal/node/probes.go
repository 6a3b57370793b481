package node

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft repeats an append of up to maxAppendSize for every heartbeat answer of a follower that it probes, and every read sends a
// heartbeat. The code in this file limits that to one append for each follower and heartbeat interval.

// deferHeartbeatAnswer reports whether message is a probed follower's heartbeat answer, and then keeps it in place of the previous
// one. The last answer confirms the reads of all earlier ones.
func (n *Node) deferHeartbeatAnswer(message *raftpb.Message) bool {
	l := n.getLeadership()
	if l == nil || message.GetType() != raftpb.MsgHeartbeatResp || n.getProgress(message.GetFrom()).State != tracker.StateProbe {
		return false
	}
	l.heartbeatAnswers[message.GetFrom()] = message
	return true
}

func (n *Node) stepHeartbeatAnswers() {
	if l := n.getLeadership(); l != nil {
		for _, answer := range l.heartbeatAnswers {
			n.stepRaft(answer)
		}
		clear(l.heartbeatAnswers)
	}
}
