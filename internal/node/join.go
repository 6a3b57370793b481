package node

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func drawID() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.BigEndian.Uint64(random[:])>>1 | 1 // Raft reserves zero and the highest IDs.
}

func newEmptyState() (*pb.NodeState, *pb.GroupState) {
	return &pb.NodeState{TermStarts: []*pb.LogPosition{{}}}, &pb.GroupState{Applied: &pb.LogPosition{}}
}

// readState returns empty states for a store that belongs to no group.
func readState(source *store.Store) (state *pb.NodeState, group *pb.GroupState, _ error) {
	state, group = newEmptyState()
	encodedGroup, err := source.ReadGroupState()
	if encodedGroup == nil {
		return state, group, err
	}
	encodedState, err := source.ReadNodeState()
	if err = errors.Join(err, proto.Unmarshal(encodedState, state), proto.Unmarshal(encodedGroup, group)); err != nil {
		return nil, nil, fmt.Errorf("read the node's state: %w", err)
	}
	if len(state.TermStarts) == 0 || group.Applied == nil {
		return nil, nil, errors.New("read the node's state: it is incomplete")
	}
	return state, group, nil
}

func (n *Node) loadState() error {
	state, group, err := readState(n.options.Store)
	if err != nil {
		return err
	}
	n.log, n.group = &raftLog{store: n.options.Store, state: state}, group
	switch {
	case !n.hasGroupState():
		isBlank, err := n.options.Store.IsBlank()
		n.hasOwnDatabase = !isBlank
		return err
	case state.ServerName != n.options.ServerName:
		return fmt.Errorf("%w: its database belongs to server %q, and server_name is %q", ErrMisconfigured, state.ServerName, n.options.ServerName)
	case !bytes.Equal(state.PublicKey, n.options.Links.GetPublicKey()):
		return fmt.Errorf("%w: its database was written under a key file with another storage_secret", ErrMisconfigured)
	case state.Address != n.options.Address:
		// The disk may be a copy, whose original still uses the ID.
		state.NodeId, state.Address = drawID(), n.options.Address
	}
	batch := n.options.Store.NewBatch()
	if !n.log.hasEntry(group.Applied) { // The process ended between the two writes of installSnapshot.
		n.log.reset(batch, group.Applied)
	}
	state.CommitIndex = max(state.CommitIndex, group.Applied.Index)
	return n.saveLog(batch, true)
}

func (n *Node) hasGroupState() bool { return n.group.Applied.Index > 0 }

// advanceJoin starts Raft when the node knows its group.
func (n *Node) advanceJoin() error {
	if !n.hasGroupState() && n.findLeaderPeer() == nil && !n.conflict.isYielding {
		n.raft = nil // The group that it chose may be gone, and the node has acknowledged nothing.
	}
	if n.raft != nil {
		return nil
	}
	if err := n.checkOtherNodes(); err != nil {
		return fmt.Errorf("%w: %w", ErrMisconfigured, err)
	}
	var leader *peer
	var hasGroup bool
	for _, p := range n.peers {
		if n.isReachable(p) && p.report.AppliedIndex > 0 {
			hasGroup = true
			if p.report.IsLeader && (leader == nil || p.report.Term > leader.report.Term) {
				leader = p
			}
		}
	}
	switch {
	case n.hasGroupState() && n.hasEnoughReports():
		return n.rejoinGroup()
	case n.hasGroupState() && n.mayVoteEarly():
		n.guard.endsAt = n.getGuardEndTime()
		n.sendReports() // They precede the vote.
		return n.rejoinGroup()
	case n.hasGroupState():
		n.setWaitReason("it is waiting for " + n.describeMissingNodes())
	case leader != nil && !n.hasOwnDatabase:
		n.options.Logger.Info("joining the other nodes", "leader", leader.address)
		if !n.hasDrawnID || n.log.state.GroupId != leader.groupID { // Each further ID costs the leader two commits.
			if err := n.createState(leader.groupID); err != nil {
				return err
			}
		}
		return n.rejoinGroup()
	case hasGroup:
		n.setWaitReason("it has no database, and the other nodes have no leader to copy one from")
	default:
		return n.createGroup()
	}
	return nil
}

// checkOtherNodes returns an error if this node's configuration or database does not match the other nodes'. A
// single other node that differs proves nothing unless it is the leader, since it may be the one that is wrong.
func (n *Node) checkOtherNodes() error {
	var differences []error
	for _, address := range n.options.Addresses {
		p := n.peers[address]
		switch {
		case p == nil:
		case errors.Is(p.dialError, link.ErrOtherServer):
			differences = append(differences, p.dialError)
		case !n.isReachable(p):
		case p.report.HasOwnDatabase && n.hasOwnDatabase:
			return fmt.Errorf("node %s has a database too; all nodes but one must start with an empty data_directory", address)
		case p.report.AppliedIndex > 0 && (n.hasOwnDatabase || n.hasGroupState() && !n.isInGroup(p)):
			err := fmt.Errorf("node %s belongs to another cluster than this node's database; to join it, start with an empty data_directory", address)
			differences = append(differences, err)
			if p.report.IsLeader {
				return err
			}
		}
	}
	if 2*len(differences) >= len(n.options.Addresses) {
		return errors.Join(differences...)
	}
	return nil
}

func (n *Node) describeMissingNodes() string {
	var missing []string
	for _, address := range n.options.Addresses {
		switch p := n.peers[address]; {
		case p == nil:
		case p.dialError != nil:
			missing = append(missing, p.dialError.Error())
		case p.isRefused():
			missing = append(missing, describeRefusal(p))
		case !n.isReachable(p):
			missing = append(missing, "node "+address)
		}
	}
	if len(missing) == 0 {
		return "the nodes that nodes.addresses lacks"
	}
	return strings.Join(missing, ", and for ")
}

func (n *Node) setWaitReason(reason string) {
	if reason == n.waitReason || n.tickCount <= int(silenceTimeout/tickInterval) {
		return
	}
	// The text of a dial's error can change with each attempt.
	if n.waitReason = reason; n.now >= n.nextWaitWarningAt {
		n.options.Logger.Warn("the node cannot take part yet", "reason", reason)
		n.nextWaitWarningAt = n.now.Add(guardTimeout)
	}
}

// createGroup makes this node the first of a new group, once every node has reported that it has none. The node
// that has a database does that. If none has one, the node with the lowest address does, and then restores from
// the mirrors.
func (n *Node) createGroup() error {
	if reportCount, _ := n.countReports(n.options.Addresses); reportCount < len(n.options.Addresses)-1 {
		n.setWaitReason("a first start needs every node, and it is waiting for " + n.describeMissingNodes())
		return nil
	}
	hasOtherDatabase := slices.ContainsFunc(n.options.Addresses, func(address string) bool {
		return address != n.options.Address && n.peers[address].report.HasOwnDatabase
	})
	if !n.hasOwnDatabase && (hasOtherDatabase || n.options.Address != slices.Min(n.options.Addresses)) {
		return nil
	}
	n.options.Logger.Info("founding the cluster with this node's database")
	if err := n.createState(drawID()); err != nil {
		return err
	}
	// The log begins after an entry that nobody has, so every other node starts from a copy of the store.
	n.group.Applied = &pb.LogPosition{Term: 1, Index: 1}
	n.group.Members = []*pb.GroupMember{{NodeId: n.log.state.NodeId, Address: n.options.Address, IsVoter: true}}
	n.hasOwnDatabase = false
	batch := n.options.Store.NewBatch()
	batch.PutGroupState(wire.Encode(n.group))
	n.log.reset(batch, n.group.Applied)
	if err := errors.Join(n.saveLog(batch, true), n.startRaft()); err != nil {
		return err
	}
	return n.raft.Campaign()
}

// createState gives the node a new ID. The ID takes effect only once the store also has the state of the group.
func (n *Node) createState(groupID uint64) error {
	n.hasDrawnID = true
	n.log.state = &pb.NodeState{
		NodeId: drawID(), GroupId: groupID, Address: n.options.Address,
		ServerName: n.options.ServerName, PublicKey: n.options.Links.GetPublicKey(), TermStarts: []*pb.LogPosition{{}},
	}
	return n.saveLog(n.options.Store.NewBatch(), true)
}

// CheckDetached returns ErrMisconfigured if source is the store of one of several nodes, which must not be written alone.
func CheckDetached(source *store.Store) error {
	state, group, err := readState(source)
	if err == nil && group.Applied.Index > 0 {
		return fmt.Errorf("%w: its database is that of node %s, and nodes.address is not set; set it, or stop all other nodes for good and run `rollcall node detach`",
			ErrMisconfigured, state.Address)
	}
	return err
}
