package node

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/node/link"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// oldNode takes the place of a machine, and sends the reports of an earlier release. The process tests run the real release 0.3.
type oldNode struct {
	// readableCount counts the entries and snapshots that it gets in a field which that release reads.
	readableCount atomic.Int32
	leaderReport  atomic.Pointer[pb.NodeReport]
}

func (m *machine) replaceWithOldNode(release string, roomVersion uint32) *oldNode {
	g, old, state := m.group, &oldNode{}, &pb.NodeState{}
	requireNoError(g.t, m.node.call(g.t.Context(), func() error { state = proto.CloneOf(m.node.log.state); return nil }))
	m.cutPower()
	m.host.PowerOn()
	links, err := link.New(link.Options{ServerName: m.serverName, Secret: m.secret, Dial: m.host.Dial})
	requireNoError(g.t, err)
	listener, err := m.host.Listen("tcp", m.address)
	requireNoError(g.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	m.cancel = cancel
	g.processes.Go(func() { links.Serve(ctx, listener) })
	for _, purpose := range []link.Purpose{link.PurposeRaft, link.PurposeSnapshot} {
		g.processes.Go(func() { links.HandleConnections(ctx, purpose, old.readMessages) })
	}
	report := &pb.NodeReport{
		NodeId: state.NodeId, Term: state.Term, AppliedIndex: state.CommitIndex, TermStarts: state.TermStarts,
		LastEntry: (&raftLog{state: state}).getLastEntry(), Version: release, RoomVersion: roomVersion,
	}
	for _, address := range slices.DeleteFunc(slices.Clone(g.addresses), func(address string) bool { return address == m.address }) {
		g.processes.Go(func() {
			dialed, err := links.Dial(ctx, address, link.PurposeRaft)
			if err != nil {
				return
			}
			defer link.CloseWhenDone(ctx, dialed)()
			writer := link.NewWriter(func() {})
			g.processes.Go(func() { _ = writer.Run(ctx, dialed) })
			for ; ctx.Err() == nil; time.Sleep(heartbeatTickCount * tickInterval) {
				writer.Send(&pb.NodeMessage{Address: m.address, GroupId: state.GroupId, StreamId: 1, Body: &pb.NodeMessage_Report{Report: report}})
			}
		})
	}
	return old
}

func (o *oldNode) readMessages(accepted net.Conn) {
	for reader := link.NewReader(accepted); ; {
		message, decoded := &pb.NodeMessage{}, &raftpb.Message{}
		if link.ReadMessage(reader, message) != nil || proto.Unmarshal(message.GetRaftMessage(), decoded) != nil {
			return
		}
		if isFromLeader(decoded) {
			o.readableCount.Add(1)
		}
		if message.GetReport().GetIsLeader() {
			o.leaderReport.Store(message.GetReport())
		}
	}
}

func TestOldNodeIsRefusedByName(t *testing.T) {
	for release, roomVersion := range map[string]uint32{"v0.2": 0, "v0.3": 3} {
		t.Run(release, func(t *testing.T) {
			runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
				refused := followers[1]
				old := refused.replaceWithOldNode(release, roomVersion)
				leader.commitRows(createRows("row", 50)...)
				time.Sleep(3 * time.Second)
				if count := old.readableCount.Load(); count > 0 {
					t.Errorf("the old node can read %d messages of the leader, expected none", count)
				}
				if reason := old.leaderReport.Load().GetUnreadyReason(); reason != OutdatedProblem {
					t.Errorf("the old node is given the unready reason %q, expected %q", reason, OutdatedProblem)
				}
				for _, listed := range leader.node.GetStatus().Nodes {
					if isRefused := listed.Problem == OutdatedProblem && strings.HasPrefix(listed.Version, release); isRefused != (listed.Address == refused.address) {
						t.Errorf("the status of %s is %v", listed.Address, listed)
					}
				}

				followers[0].cutPower()
				time.Sleep(5 * time.Second)
				expected := fmt.Sprintf("node %s, which runs %s", refused.address, release)
				if reason := leader.node.GetStatus().UnreadyReason; !strings.Contains(reason, expected) {
					t.Errorf("without a majority the unready reason is %q, expected it to contain %q", reason, expected)
				}
				refused.restartWith(refused.files)
				g.waitUntilReady(leader, refused)
				g.requireRows(createRows("row", 50), leader, refused)
			})
		})
	}
}
