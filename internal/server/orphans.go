package server

import (
	"context"
	"io"
	"net"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A node sends its orphaned records to the leader on a connection of link.PurposeOrphans: one MirrorRun, and one
// byte back when it is committed.
const (
	orphanPollInterval = 250 * time.Millisecond
	orphanTimeout      = 30 * time.Second
)

// returnOrphanedRecords has the core replay the orphaned records of opened, and then deletes them. It returns when
// ctx ends.
func (s *server) returnOrphanedRecords(ctx context.Context, opened *store.Store) {
	for s.Clock.Sleep(ctx, orphanPollInterval) == nil {
		for {
			run, err := opened.ReadOrphanedRun()
			if err == nil && run == nil {
				break
			}
			if err == nil {
				err = s.submitOrphanedRun(ctx, run)
			}
			if err == nil {
				batch := opened.NewBatch()
				batch.DeleteOrphanedRun(run)
				err = opened.Apply(batch)
			}
			if err != nil {
				s.Logger.Debug("the leader has not replayed this node's orphaned records yet", "error", err)
				break
			}
		}
	}
}

func (s *server) submitOrphanedRun(ctx context.Context, run *pb.MirrorRun) error {
	if s.nodes == nil {
		return s.replayOrphanedRun(ctx, run)
	}
	local := s.nodes.current.Load()
	leader, err := local.AwaitLeader(ctx)
	if err != nil {
		return err
	}
	if leader.Leadership != nil {
		return s.replayOrphanedRun(ctx, run)
	}
	dialed, err := s.nodes.links.Dial(leader.Context, leader.Address, link.PurposeOrphans)
	if err != nil {
		return err
	}
	defer link.CloseWhenDone(leader.Context, dialed)()
	timed := link.WithTimeout(dialed, orphanTimeout)
	if _, err := protodelim.MarshalTo(timed, run); err != nil {
		return err
	}
	_, err = io.ReadFull(timed, make([]byte, 1))
	return err
}

// serveOrphanedRuns replays the runs of the other nodes until ctx ends.
func (s *server) serveOrphanedRuns(ctx context.Context) {
	s.nodes.links.HandleConnections(ctx, link.PurposeOrphans, func(accepted net.Conn) {
		run := &pb.MirrorRun{}
		if link.ReadMessage(link.NewReader(link.WithTimeout(accepted, orphanTimeout)), run) == nil && s.replayOrphanedRun(ctx, run) == nil {
			_, _ = accepted.Write([]byte{0}) // The node sends the run again otherwise.
		}
	})
}

func (s *server) replayOrphanedRun(ctx context.Context, run *pb.MirrorRun) error {
	current, err := s.peekRun()
	if err != nil {
		return err
	}
	payloads, err := current.mirror.OpenMissingRecords(run)
	if err == nil {
		err = current.engine.Recommit(ctx, payloads)
	}
	if err == nil && len(payloads) > 0 {
		s.Logger.Warn("replayed records from a node that was absent at the election", "record_count", len(payloads))
	}
	return err
}
