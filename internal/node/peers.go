package node

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	redialDelay = 100 * time.Millisecond
	// streamTimeout closes an accepted stream that has been silent for this long.
	streamTimeout = 10 * time.Second
)

// peer is another node. Each node sends one stream to every other, and only reads the streams that it accepts.
type peer struct {
	address string
	// writer is nil without a stream. No message waits for a stream, so every report that a node reads was made after its start.
	writer *link.Writer
	// closeStream ends the stream or the dial that began at dialedAt. It is nil between two dials.
	closeStream context.CancelFunc
	dialedAt    clock.Time
	dialError   error
	// streamID is that of the latest dial, and offeredStreamID that of the latest stream from the peer that was not admitted.
	streamID, offeredStreamID uint64
	// sentRetained has the retained directories that the latest stream has carried.
	sentRetained []*directory.Directory

	// accepted is the latest admitted stream from the peer. The fields up to reportedAt are from its latest report.
	accepted    *acceptedStream
	report      *pb.NodeReport
	groupID     uint64
	isVerified  bool
	hasCopyMark bool
	reportedAt  clock.Time
	heardAt     clock.Time
	// answeredAt is the latest Raft message.
	answeredAt clock.Time
	// hasDiskNotice is set if the latest message, at diskNoticeAt, said that the peer waits for its disk.
	hasDiskNotice bool
	diskNoticeAt  clock.Time

	// lostTerm is the term in which the peer lacked an entry that it had acknowledged.
	lostTerm uint64
	// divergedTerm is the term in which the peer had a longer log than the one with which this node was elected, since divergedAt.
	divergedTerm uint64
	divergedAt   clock.Time
	// catchUpIndex is what the leader had applied one tick ago.
	catchUpIndex uint64
	// unsupportedRelease is set, and report is nil, if the latest report came from a release before 0.4.
	unsupportedRelease string
}

// ensurePeer returns nil for this node's own address.
func (n *Node) ensurePeer(address string) *peer {
	if n.peers[address] == nil && address != n.options.Address {
		n.peers[address] = &peer{address: address}
	}
	return n.peers[address]
}

func (n *Node) isReachable(p *peer) bool {
	timeout := silenceTimeout
	if p.report.GetIsLeader() {
		timeout += n.leaderWatch.getExtension(p.heardAt)
	}
	return p.report != nil && n.now.Sub(p.heardAt) < timeout
}

// isFollowing reports whether p, which may be nil, answers this leader. A node that only sends reports may never catch up.
func (n *Node) isFollowing(p *peer) bool {
	return p != nil && n.isReachable(p) && n.now.Sub(p.answeredAt) < silenceTimeout
}

func (n *Node) isInGroup(p *peer) bool {
	return n.isReachable(p) && p.groupID == n.log.state.GroupId && p.groupID != 0
}

// countVoters returns the number of other voters that are in the group, and for which isCounted holds.
func (n *Node) countVoters(isCounted func(*peer) bool) (count int) {
	for _, address := range n.listVoters() {
		p := n.peers[address]
		count += countTrue(p != nil && n.isInGroup(p) && isCounted(p))
	}
	return count
}

// findPeerByID also finds a node that this one does not know as a member yet, which may be its leader.
func (n *Node) findPeerByID(nodeID uint64) *peer {
	for _, p := range n.peers {
		if p.report.GetNodeId() == nodeID && p.groupID == n.log.state.GroupId {
			return p
		}
	}
	return nil
}

// findLeaderPeer returns the node that leads in this node's term and has a Leadership, or nil.
func (n *Node) findLeaderPeer() *peer {
	for _, p := range n.peers {
		if n.isInGroup(p) && p.report.IsLeader && n.raft != nil && p.report.Term == n.raft.BasicStatus().GetTerm() {
			return p
		}
	}
	return nil
}

// checkPeers dials every node that is configured, a member or reporting. A stream to a silent node is dialled again, since TCP
// would take long to retransmit after a cut.
func (n *Node) checkPeers() {
	for _, member := range n.group.Members {
		n.ensurePeer(member.Address)
	}
	for address, p := range n.peers {
		isSilent := !n.isReachable(p)
		switch {
		case p.closeStream != nil:
			if isSilent && n.now.Sub(p.dialedAt) > silenceTimeout {
				p.closeStream()
			}
		case isSilent && n.findMember(address) == nil && !slices.Contains(n.options.Addresses, address):
			delete(n.peers, address)
		case n.now.Sub(p.dialedAt) >= redialDelay:
			ctx, cancel := context.WithCancel(n.ctx)
			p.closeStream, p.dialedAt, p.streamID, p.sentRetained = cancel, n.now, drawID(), nil
			n.goroutines.Go(func() {
				err := n.writeMessages(ctx, cancel, p)
				cancel()
				n.post(func() error { p.writer, p.closeStream, p.dialError = nil, nil, err; return nil })
			})
		}
	}
}

// writeMessages runs one stream to p, and returns an error only if its dial failed.
func (n *Node) writeMessages(ctx context.Context, cancel context.CancelFunc, p *peer) error {
	dialed, err := n.options.Links.Dial(ctx, p.address, link.PurposeRaft)
	if err != nil {
		return err
	}
	defer link.CloseWhenDone(ctx, dialed)()
	writer := link.NewWriter(cancel)
	n.post(func() error {
		p.writer, p.dialError = writer, nil
		n.sendReports()
		return nil
	})
	n.goroutines.Go(func() {
		_, _ = dialed.Read(make([]byte, 1)) // It returns when the other end closes.
		cancel()
	})
	_ = writer.Run(ctx, dialed) // The next dial has the cause.
	return nil
}

func (n *Node) newMessage() *pb.NodeMessage {
	return &pb.NodeMessage{Address: n.options.Address, GroupId: n.log.state.GroupId, IsVerified: n.guard.isVerified, HasCopyMark: n.guard.hasCopyMark}
}

func (n *Node) sendRaftMessage(message *raftpb.Message) {
	p := n.findPeerByID(message.GetTo())
	switch {
	case message.GetType() == raftpb.MsgSnap:
		n.sendSnapshot(p, message)
	case p == nil || p.writer == nil || p.isRefused():
		n.raft.ReportUnreachable(message.GetTo())
	default:
		wrapped := n.wrapRaftMessage(message)
		wrapped.IsVerified = wrapped.IsVerified || n.guard.isFloorVerified
		if isFromLeader(message) {
			wrapped.Acknowledged = &pb.LogPosition{Index: n.getProgress(message.GetTo()).Match}
			wrapped.Acknowledged.Term, _ = n.log.Term(wrapped.Acknowledged.Index) // It is zero for a compacted entry.
		}
		p.writer.Send(wrapped)
	}
}

func (n *Node) sendReports() {
	current := n.options.Directory.Get()
	report := &pb.NodeReport{
		NodeId: n.log.state.NodeId, Term: n.log.state.Term, LastEntry: n.log.getLastEntry(), AppliedIndex: n.group.Applied.Index,
		HasOwnDatabase: n.hasOwnDatabase, DirectoryVersion: current.GetVersion(), Version: n.options.Version, IsStopping: n.isStopping,
		HasLeader: n.leader.Load().Address != "", HasHeardLeader: n.guard.hasHeardLeader, SuspectsLeader: n.leaderWatch.isSuspected, DeviceUrl: n.options.DeviceURL,
		RoomVersion: event.LatestRoomVersion, StoreFormat: storeFormat, IsContinuous: n.guard.isContinuous, RemainingGuardMs: uint32(n.guard.getRemainingWait(n.now).Milliseconds()),
		Problem: n.getProblem(), FailedChecks: *n.failedChecks.Load(), Capacity: n.capacity.Load(), TermStarts: n.log.state.TermStarts, ServedPurgeRequest: n.servedPurgeRequest, PurgedEntry: n.purgedEntry,
	}
	if l := n.leadership; l != nil {
		report.IsLeader, report.UnreadyReason, report.Nodes = true, *l.unreadyReason.Load(), n.listNodes()
		report.LinkIncarnation, n.linkIncarnation = l.linkIncarnation.Load(), cmp.Or(l.linkIncarnation.Load(), n.linkIncarnation)
	}
	message := n.newMessage()
	for _, p := range n.peers {
		if p.writer == nil {
			continue
		}
		message.Body, message.StreamId, message.EchoedStreamIds = &pb.NodeMessage_Report{Report: p.adaptReport(report)}, p.streamID, p.listEchoedStreamIDs()
		p.writer.Send(message)
		if n.isReachable(p) && p.report.DirectoryVersion < current.GetVersion() {
			message.Body = &pb.NodeMessage_Directory{Directory: current.Encode()}
			p.writer.Send(message)
		}
		// One with each report cannot fill the stream's queue.
		isUnsent := func(retained *directory.Directory) bool { return !slices.Contains(p.sentRetained, retained) }
		if index := slices.IndexFunc(current.ListRetained(), isUnsent); index >= 0 {
			retained := current.ListRetained()[index]
			message.Body, p.sentRetained = &pb.NodeMessage_Directory{Directory: retained.Encode()}, append(p.sentRetained, retained)
			p.writer.Send(message)
		}
	}
}

// readMessages runs on its own goroutine for each accepted stream.
func (n *Node) readMessages(accepted net.Conn) {
	reader := link.NewReader(link.WithTimeout(accepted, streamTimeout))
	stream := &acceptedStream{connection: accepted}
	defer n.postMessage(func() error { stream.isProven = false; return nil })
	for {
		message := &pb.NodeMessage{}
		if err := link.ReadMessage(reader, message); err != nil {
			return
		}
		if content := message.GetDirectory(); content != nil {
			if err := n.options.Directory.Merge(content); err != nil {
				n.options.Logger.Error("cannot install the directory of another node", "node", message.Address, "error", err)
			}
			continue
		}
		decoded, err := unwrapRaftMessage(message)
		if err != nil {
			return
		}
		n.checkReplacement(message)
		n.postMessage(func() error {
			if p := n.ensurePeer(message.Address); p == nil {
				accepted.Close()
			} else if n.admitMessage(p, stream, message) {
				return n.handleMessage(p, message, decoded)
			}
			return nil
		})
	}
}

func (n *Node) handleMessage(p *peer, message *pb.NodeMessage, decoded *raftpb.Message) error {
	if report := message.GetReport(); report != nil && !n.checkRelease(p, report) || p.isRefused() {
		return nil
	}
	if p.hasDiskNotice = message.GetIsWaitingForDisk(); p.hasDiskNotice {
		p.diskNoticeAt = n.now
		return nil
	}
	if p.report.GetIsLeader() {
		n.leaderWatch.recordSilence(n.now.Sub(p.heardAt), n.now)
	}
	p.heardAt = n.now
	if report := message.GetReport(); report != nil {
		p.report, p.groupID, p.isVerified, p.hasCopyMark, p.reportedAt = report, message.GroupId, message.IsVerified, message.HasCopyMark, n.now
		if report.IsLeader {
			if report.Term >= n.log.state.Term {
				n.linkIncarnation = cmp.Or(report.LinkIncarnation, n.linkIncarnation)
			}
			n.publishStatus()
		}
		return n.recordOutrankedBranch(p)
	}
	if n.raft == nil || message.GroupId != n.log.state.GroupId {
		return nil
	}
	if lost := message.GetLost(); lost != nil {
		if l := n.getLeadership(); l != nil && l.term == lost.Term && n.getProgress(p.report.GetNodeId()).Match >= lost.Index {
			p.lostTerm = lost.Term
		}
		return nil
	}
	p.answeredAt = n.now
	if isFromLeader(decoded) && decoded.GetTo() == n.log.state.NodeId && decoded.GetTerm() >= n.raft.BasicStatus().GetTerm() {
		n.guard.lastLeaderContactAt, n.guard.hasHeardLeader = n.now, true
		n.leaderWatch.leader, n.leaderWatch.isSuspected = p, false
		if !message.IsVerified {
			n.guard.clearVerification()
			if err := n.inheritCopyMark(message); err != nil {
				return err
			}
		}
		if n.contradictsLeader(decoded, message.Acknowledged) {
			return n.leaveGroup()
		}
		// Raft would commit entries that this node has lost, or panic.
		if !n.log.hasEntry(message.Acknowledged) {
			if answer := n.newMessage(); p.writer != nil {
				answer.Body = &pb.NodeMessage_Lost{Lost: &pb.LogPosition{Term: decoded.GetTerm(), Index: message.Acknowledged.Index}}
				p.writer.Send(answer)
			}
			return nil
		}
	}
	if decoded.GetType() == raftpb.MsgVoteResp && !decoded.GetReject() && !message.IsVerified && n.raft.BasicStatus().RaftState == raft.StateCandidate {
		n.guard.clearVerification()
		if !n.coversUnmarkedMajority() {
			if err := n.inheritCopyMark(message); err != nil {
				return err
			}
		}
	}
	if decoded.GetType() != raftpb.MsgSnap && !n.getLeadership().deferHeartbeatAnswer(decoded) {
		n.stepRaft(decoded)
	}
	return nil
}

func (n *Node) stepRaft(message *raftpb.Message) {
	if message.GetTo() == n.log.state.NodeId && n.mayHandle(message) {
		_ = n.raft.Step(message) // It refuses the answers of removed nodes.
	}
}
