package node

import (
	"errors"
	"io"
	"io/fs"
	"net"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A snapshot has its own connection: a NodeMessage, the shared rows, and one byte back when they are staged.

// sendSnapshot sends the store to p, which may be nil. handleReady calls it before it applies an entry, so the rows are those
// that message describes.
func (n *Node) sendSnapshot(p *peer, message *raftpb.Message) {
	if p == nil || !n.isReachable(p) || message.GetSnapshot().GetMetadata().GetIndex() != n.group.Applied.Index {
		n.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
		return
	}
	header, sender := n.wrapRaftMessage(message), n.raft
	export, err := n.options.Store.StartExport()
	n.goroutines.Go(func() {
		if err == nil {
			err = n.writeSnapshot(p.address, header, export)
			export.Close()
		}
		status := raft.SnapshotFinish
		if err != nil {
			n.options.Logger.Warn("cannot copy the store to a node", "node", p.address, "error", err)
			status = raft.SnapshotFailure
			_ = n.options.Clock.Sleep(n.ctx, silenceTimeout) // Raft retries at once.
		}
		n.post(func() error { sender.ReportSnapshot(message.GetTo(), status); return nil })
	})
}

func (n *Node) writeSnapshot(address string, header *pb.NodeMessage, export *store.Export) error {
	dialed, err := n.options.Links.Dial(n.ctx, address, link.PurposeSnapshot)
	if err != nil {
		return err
	}
	defer link.CloseWhenDone(n.ctx, dialed)()
	timed := link.WithTimeout(dialed, streamTimeout)
	_, err = protodelim.MarshalTo(timed, header)
	if err == nil {
		err = export.WriteRows(timed)
	}
	if err == nil {
		_, err = io.ReadFull(timed, make([]byte, 1))
	}
	return err
}

// receiveSnapshot runs on its own goroutine for each accepted connection.
func (n *Node) receiveSnapshot(accepted net.Conn) {
	reader, header := link.NewReader(link.WithTimeout(accepted, streamTimeout)), &pb.NodeMessage{}
	if err := link.ReadMessage(reader, header); err != nil {
		return
	}
	message, err := unwrapRaftMessage(header)
	if err != nil {
		return
	}
	staged, err := n.options.Store.StageImport(reader)
	if err != nil {
		n.options.Logger.Warn("cannot copy the store of the leader", "node", header.Address, "error", err)
		if failure, isDiskError := errors.AsType[*fs.PathError](err); isDiskError {
			n.post(func() error {
				n.copyProblem = "it needs free space for a second copy of the store, and cannot write one: " + failure.Err.Error()
				return nil
			})
		}
		return
	}
	err = n.call(n.ctx, func() error {
		n.staged = staged
		switch {
		case n.raft == nil || header.GroupId != n.log.state.GroupId || n.peers[header.Address] != nil && n.peers[header.Address].isRefused():
		case message.GetTerm() >= n.raft.BasicStatus().GetTerm() && n.contradictsLeader(message, n.peers[header.Address].getCompactedEntry()):
			return n.leaveGroup()
		default:
			n.stepRaft(message)
		}
		return nil
	})
	// The second call returns after the round that installs the rows.
	if err == nil {
		err = n.call(n.ctx, func() error { return nil })
	}
	if err == nil {
		_, _ = accepted.Write([]byte{0}) // The leader sends another copy otherwise.
	}
}

// installSnapshot replaces the shared rows, and adds to batch that the log continues from them.
func (n *Node) installSnapshot(batch *store.Batch) error {
	if n.staged == nil {
		return errors.New("install a snapshot: it has no rows")
	}
	err := n.keepOrphanedRecords()
	if err == nil {
		err = n.staged.Install()
	}
	if err == nil {
		_, n.group, err = readState(n.options.Store)
	}
	if err != nil {
		return err
	}
	n.log.reset(batch, n.group.Applied)
	n.log.state.HasOutrankedBranch, n.copyProblem = false, ""
	n.options.Logger.Info("copied the store of the leader", "index", n.group.Applied.Index)
	return nil
}
