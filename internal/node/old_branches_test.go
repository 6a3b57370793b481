package node

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The reports lack term_starts, as in version 0.2.
func TestNodeAsksNoOldNodeOnAnOutrankedBranchForItsVote(t *testing.T) {
	const term, otherTerm = 4 * minTermGap, 2 * minTermGap
	n := &Node{log: &raftLog{state: &pb.NodeState{TermStarts: []*pb.LogPosition{{Term: 2, Index: 5}, {Term: term, Index: 10}}, LastIndex: 20}}}
	for name, test := range map[string]struct {
		lastTerm, lastIndex, appliedIndex uint64
		isOutranked                       bool
	}{
		"prefix":                         {term, 15, 15, false},
		"compacted prefix":               {1, 3, 3, false},
		"uncommitted tail":               {3, 12, 9, false},
		"longer log":                     {term, 30, 30, false},
		"other branch":                   {otherTerm, 12, 12, true},
		"other branch, uncommitted tail": {otherTerm, 30, 25, true},
	} {
		p := &peer{report: &pb.NodeReport{LastEntry: &pb.LogPosition{Term: test.lastTerm, Index: test.lastIndex}, AppliedIndex: test.appliedIndex}}
		isForbidden := n.isForbiddenVoteRequest(p, &raftpb.Message{Type: raftpb.MsgPreVote.Enum()})
		sent := n.hideOtherBranch(p, &pb.NodeMessage{Body: &pb.NodeMessage_Report{Report: &pb.NodeReport{LastEntry: n.log.getLastEntry()}}})
		if isHidden := sent.GetReport().LastEntry.Index == 0; isForbidden != test.isOutranked || isHidden != test.isOutranked {
			t.Errorf("%s: isForbidden = %t and isHidden = %t, expected %t", name, isForbidden, isHidden, test.isOutranked)
		}
	}
}
