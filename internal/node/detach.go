package node

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Detach makes the store of a stopped node that of a server with one node. It applies the log up to its commit index. The other
// nodes may have committed the rest or replaced it, so the server's own records in it are quarantined. Those that it held as a
// mirror are kept, since their owners had committed them.
//
// The others may also have committed more, even if this node last knew itself as the leader, so the server then restores the
// rest from its mirrors. The mirrors may lack it too, so without acceptsLoss Detach refuses a store that fails checkComplete.
func Detach(target *store.Store, acceptsLoss bool) error {
	state, group, err := readState(target)
	if err != nil {
		return err
	}
	if group.Applied.Index == 0 {
		return errors.New("the database does not belong to a node of a cluster")
	}
	var unapplied []*raftpb.Entry
	if log := (&raftLog{store: target, state: state}); log.hasEntry(group.Applied) {
		unapplied, err = log.Entries(group.Applied.Index+1, state.LastIndex+1, math.MaxUint64)
		err = cmp.Or(log.readError, err)
	}
	if err == nil && !acceptsLoss {
		err = checkComplete(target, state, group, unapplied)
	}
	if err != nil {
		return err
	}
	batch := target.NewBatch()
	for _, entry := range unapplied {
		switch {
		case !hasWrites(entry):
		case entry.GetIndex() <= state.CommitIndex:
			err = batch.AddEntry(entry.GetData())
		default:
			err = batch.QuarantineEntry(entry.GetData())
		}
		if err != nil {
			return err
		}
	}
	batch.DeleteNodeState()
	batch.RequireRestore()
	return errors.Join(target.Apply(batch), target.Sync())
}

// checkComplete returns nil only if the node's log has every committed entry, because every quorum includes the node. How the
// node stopped proves nothing, since the others can start again without it. A change of the members needs its vote too, so
// unapplied has the first one that group lacks.
func checkComplete(target *store.Store, state *pb.NodeState, group *pb.GroupState, unapplied []*raftpb.Entry) error {
	if _, err := target.DetectNodeCopy(); err != nil {
		return err
	}
	hasCopyMark, err := target.HasNodeCopyMark()
	if err != nil {
		return err
	}
	voterCount, isVoter := 0, false
	for _, member := range group.Members {
		voterCount += countTrue(member.IsVoter)
		isVoter = isVoter || member.IsVoter && member.NodeId == state.NodeId
	}
	var cause string
	switch {
	case !isVoter || slices.ContainsFunc(unapplied, isMemberChange):
		cause = "stopped before a change of the nodes was complete"
	case voterCount > 2:
		cause = fmt.Sprintf("is one of %d, and the others can commit without it", voterCount)
	case hasCopyMark:
		cause = "has a copied data_directory, or has not caught up since an election with one"
	default:
		return nil
	}
	return fmt.Errorf("node %s %s, so it may lack acknowledged writes that no mirror has; start all nodes, stop and `rollcall node remove` one at a time "+
		"until two remain, then stop both and detach the leader; or pass --accept-loss if the other disks are lost", state.Address, cause)
}

func isMemberChange(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange }
