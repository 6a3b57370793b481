package node

import (
	"strings"
	"testing"
	"time"
)

// Each read adds a heartbeat to the paused follower's stream, and it answers all of them when it resumes.
func TestResumedFollowerIsNotSentItsMissingEntriesForEachHeartbeat(t *testing.T) {
	const rowSize, readCount, segmentSize = 64 << 10, 300, 1448
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		paused, leadership, row := followers[0], leader.getLeadership(), strings.Repeat("r", rowSize)
		paused.host.Pause()
		for range readCount {
			requireNoError(g.t, leadership.Confirm())
		}
		leader.commitRows(row)
		requireNoError(g.t, leader.node.call(g.t.Context(), func() error {
			leader.node.raft.ReportUnreachable(paused.node.log.state.NodeId)
			return nil
		}))
		leader.host.SetPacketLimit(1e9, 1e9)
		paused.host.Resume()
		g.requireRows([]string{row}, g.machines...)
		if sentSize := leader.host.CountPackets().SentCount * segmentSize; sentSize > 20*rowSize {
			g.t.Errorf("the leader has sent up to %d bytes for an entry of %d, expected at most %d", sentSize, rowSize, 20*rowSize)
		}
	})
}

func TestProbedFollowerConfirmsReads(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		followers[1].cutPower()
		requireNoError(g.t, leader.node.call(g.t.Context(), func() error {
			leader.node.raft.ReportUnreachable(followers[0].node.log.state.NodeId)
			return nil
		}))
		startedAt := time.Now()
		requireNoError(g.t, leader.getLeadership().Confirm())
		if delay, limit := time.Since(startedAt), (heartbeatTickCount+1)*tickInterval; delay > limit {
			g.t.Errorf("Confirm took %v, expected at most %v", delay, limit)
		}
	})
}
