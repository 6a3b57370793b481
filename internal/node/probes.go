package node

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft repeats an append of up to maxAppendSize for every heartbeat answer of a follower that it probes, and every read sends a
// heartbeat. The code in this file limits that to one append for each follower and heartbeat interval.

// deferHeartbeatAnswer reports whether message is a probed follower's heartbeat answer, and then keeps it in place of the previous
// one. The last answer confirms the reads of all earlier ones. l may be nil.
func (l *Leadership) deferHeartbeatAnswer(message *raftpb.Message) bool {
	if l == nil || message.GetType() != raftpb.MsgHeartbeatResp || l.node.getProgress(message.GetFrom()).State != tracker.StateProbe {
		return false
	}
	l.heartbeatAnswers[message.GetFrom()] = message
	return true
}

func (l *Leadership) stepHeartbeatAnswers() {
	for _, answer := range l.heartbeatAnswers {
		l.node.stepRaft(answer)
	}
	clear(l.heartbeatAnswers)
}
