package server

import (
	"context"
	"errors"
	"io"
	"iter"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A node first sends all its orphaned records to the leader on a connection of link.PurposeOrphanedDecisions: each
// MirrorRun, an empty one, and one byte back when their decisions are in force. Then it sends each run on a connection
// of link.PurposeOrphans, with one byte back when it is committed.
const (
	orphanPollInterval = 250 * time.Millisecond
	orphanTimeout      = 30 * time.Second
)

// returnOrphanedRecords has the core replay the orphaned records of opened, and then deletes them. It returns when
// ctx ends.
func (s *server) returnOrphanedRecords(ctx context.Context, opened *store.Store) {
	for s.Clock.Sleep(ctx, orphanPollInterval) == nil {
		if err := s.submitOrphanedRecords(ctx, opened); err != nil {
			s.Logger.Debug("the leader has not replayed this node's orphaned records yet", "error", err)
		}
	}
}

func (s *server) submitOrphanedRecords(ctx context.Context, opened *store.Store) error {
	if first, err := opened.ReadOrphanedRun(); first == nil {
		return err
	}
	runs := opened.ListOrphanedRuns(mirror.NewRunComparator(s.Config.ServerName, s.Secrets.StorageSecret))
	err := s.submitToLeader(ctx, link.PurposeOrphanedDecisions,
		func() error { return s.replayOrphanedDecisions(runs) },
		func(output io.Writer) error { return writeOrphanedRuns(output, runs) })
	if err != nil {
		return err
	}
	for run, err := range runs {
		if err == nil {
			err = s.submitToLeader(ctx, link.PurposeOrphans,
				func() error { return s.replayOrphanedRun(ctx, run) },
				func(output io.Writer) error { _, err := protodelim.MarshalTo(output, run); return err })
		}
		if err == nil {
			batch := opened.NewBatch()
			batch.DeleteOrphanedRun(run)
			err = opened.Apply(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// submitToLeader calls replay if this node leads. Otherwise it calls write, and waits for the leader's answer.
func (s *server) submitToLeader(ctx context.Context, purpose link.Purpose, replay func() error, write func(io.Writer) error) error {
	if s.nodes == nil {
		return replay()
	}
	local := s.nodes.current.Load()
	leader, err := local.AwaitLeader(ctx)
	if err != nil {
		return err
	}
	if leader.Leadership != nil {
		return replay()
	}
	if !local.HasAppliedTermOf(leader) {
		// The leader would drop an event whose predecessor in its stream is missing.
		return errors.New("this node has not caught up with the leader")
	}
	dialed, err := s.nodes.links.Dial(leader.Context, leader.Address, purpose)
	if err != nil {
		return err
	}
	defer link.CloseWhenDone(leader.Context, dialed)()
	timed := link.WithTimeout(dialed, orphanTimeout)
	if err := write(timed); err != nil {
		return err
	}
	_, err = io.ReadFull(timed, make([]byte, 1))
	return err
}

func writeOrphanedRuns(output io.Writer, runs iter.Seq2[*pb.MirrorRun, error]) error {
	for run, err := range runs {
		if err == nil {
			_, err = protodelim.MarshalTo(output, run)
		}
		if err != nil {
			return err
		}
	}
	_, err := protodelim.MarshalTo(output, &pb.MirrorRun{})
	return err
}

// readOrphanedRuns yields the runs of writeOrphanedRuns, and an error if input ends before the last.
func readOrphanedRuns(input io.Reader) iter.Seq2[*pb.MirrorRun, error] {
	return func(yield func(*pb.MirrorRun, error) bool) {
		for reader := link.NewReader(input); ; {
			run := &pb.MirrorRun{}
			if err := link.ReadMessage(reader, run); err == nil && len(run.Records) == 0 || !yield(run, err) || err != nil {
				return
			}
		}
	}
}

// serveOrphanedRuns replays the runs of the other nodes until ctx ends.
func (s *server) serveOrphanedRuns(ctx context.Context) {
	serve := func(purpose link.Purpose, replay func(input io.Reader) error) {
		s.nodes.links.HandleConnections(ctx, purpose, func(accepted net.Conn) {
			if replay(link.WithTimeout(accepted, orphanTimeout)) == nil {
				_, _ = accepted.Write([]byte{0}) // The node sends the records again otherwise.
			}
		})
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		serve(link.PurposeOrphanedDecisions, func(input io.Reader) error { return s.replayOrphanedDecisions(readOrphanedRuns(input)) })
	})
	serve(link.PurposeOrphans, func(input io.Reader) error {
		run := &pb.MirrorRun{}
		if err := link.ReadMessage(link.NewReader(input), run); err != nil {
			return err
		}
		return s.replayOrphanedRun(ctx, run)
	})
}

func (s *server) replayOrphanedDecisions(runs iter.Seq2[*pb.MirrorRun, error]) error {
	current, err := s.peekRun()
	if err == nil {
		err = current.engine.CheckReady()
	}
	if err != nil {
		return err
	}
	return current.engine.ReplayDecisions(func(yield func([][]byte, error) bool) {
		for run, err := range runs {
			var payloads [][]byte
			if err == nil {
				payloads, err = current.mirror.OpenMissingRecords(run)
			}
			if !yield(payloads, err) {
				return
			}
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
