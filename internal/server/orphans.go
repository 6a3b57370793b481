package server

import (
	"context"
	"errors"
	"io"
	"iter"
	"net"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A node sends all its orphaned records to the leader on one connection of link.PurposeOrphans: each OrphanedRun, an empty
// one, and one byte back when the leader has committed them.
const (
	orphanPollInterval = 250 * time.Millisecond
	orphanTimeout      = 30 * time.Second
)

var errReplaying = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 200*time.Millisecond, "the server is not ready: it is replaying records that have returned")

type orphanedRuns = iter.Seq2[*pb.OrphanedRun, error]

// returnOrphans passes the orphaned records of opened to the leader, and then deletes them. It returns when ctx ends.
func (s *server) returnOrphans(ctx context.Context, opened *store.Store) {
	for s.Clock.Sleep(ctx, orphanPollInterval) == nil {
		current, _ := s.peekRun()
		if err := s.submitOrphans(ctx, opened); err != nil {
			s.Logger.Debug("the leader has not taken this node's orphaned records yet", "error", err)
		} else if current != nil {
			current.hasOwnOrphans.Store(false)
		}
	}
}

func (s *server) listOrphans(opened *store.Store) (orphans orphanedRuns, hasOrphans bool, err error) {
	orphans = mirror.ListOrphans(opened, s.Config.ServerName, s.Secrets.StorageSecret)
	for _, err := range orphans {
		return orphans, err == nil, err
	}
	return orphans, false, nil
}

func (s *server) submitOrphans(ctx context.Context, opened *store.Store) error {
	orphans, hasOrphans, err := s.listOrphans(opened)
	if !hasOrphans {
		return err
	}
	// The node may orphan further records meanwhile, so only the submitted ones are deleted.
	deletion := opened.NewBatch()
	deletion.RepeatPurge()
	submitted := func(yield func(*pb.OrphanedRun, error) bool) {
		for orphan, err := range orphans {
			if run := orphan.GetRun(); run != nil {
				deletion.DeleteRun(mirror.GetOrphanSet(orphan), run.Incarnation, run.FirstIndex, run.FirstIndex+uint64(len(run.Records)))
			}
			if !yield(orphan, err) {
				return
			}
		}
	}
	deleteSubmitted := func() error { return opened.Apply(deletion) }
	if s.nodes != nil {
		local := s.nodes.current.Load()
		leader, err := local.AwaitLeader(ctx)
		switch {
		case err != nil:
			return err
		case leader.Leadership != nil:
		case !local.HasAppliedTermOf(leader):
			// The leader would drop an event whose predecessor in its stream is missing.
			return errors.New("this node has not caught up with the leader")
		default:
			if err := s.sendOrphans(leader.Context, leader.Address, submitted); err != nil {
				return err
			}
			return deleteSubmitted()
		}
	}
	current, err := s.peekRun()
	if err != nil {
		return err
	}
	return s.takeOrphans(ctx, current, submitted, deleteSubmitted)
}

func (s *server) sendOrphans(ctx context.Context, address string, orphans orphanedRuns) error {
	dialed, err := s.nodes.links.Dial(ctx, address, link.PurposeOrphans)
	if err != nil {
		return err
	}
	defer link.CloseWhenDone(ctx, dialed)()
	timed := link.WithTimeout(dialed, orphanTimeout)
	for orphan, err := range orphans {
		if err == nil {
			_, err = protodelim.MarshalTo(timed, orphan)
		}
		if err != nil {
			return err
		}
	}
	if _, err = protodelim.MarshalTo(timed, &pb.OrphanedRun{}); err == nil {
		_, err = io.ReadFull(timed, make([]byte, 1))
	}
	return err
}

// receiveOrphans takes the orphaned records of the other nodes until ctx ends.
func (s *server) receiveOrphans(ctx context.Context, r *run) {
	s.nodes.links.HandleConnections(ctx, link.PurposeOrphans, func(accepted net.Conn) {
		timed := link.WithTimeout(accepted, orphanTimeout)
		orphans := func(yield func(*pb.OrphanedRun, error) bool) {
			for reader := link.NewReader(timed); ; {
				orphan := &pb.OrphanedRun{}
				if err := link.ReadMessage(reader, orphan); err == nil && orphan.Run == nil || !yield(orphan, err) || err != nil {
					return
				}
			}
		}
		// The node sends the records again after an error.
		_ = s.takeOrphans(ctx, r, orphans, func() error { _, err := timed.Write([]byte{0}); return err })
	})
}

// takeOrphans calls acknowledge once orphans are durable, and before the run ends to replay them.
func (s *server) takeOrphans(ctx context.Context, r *run, orphans orphanedRuns, acknowledge func() error) error {
	r.transferCount.Add(1)
	defer r.transferCount.Add(-1)
	return r.changeLostRecords(ctx, func() (hasStaged bool, err error) {
		if hasStaged, err = r.mirror.StageOrphans(orphans); err != nil {
			return false, err
		}
		if hasStaged {
			r.transferCount.Add(1)
		}
		s.Logger.Warn("took the records of a node that was absent at the election", "needs_replay", hasStaged)
		return hasStaged, acknowledge()
	})
}

// lostRecordChange is a call of changeLostRecords.
type lostRecordChange struct {
	change func() (hasStaged bool, _ error)
	result chan error
}

// changeLostRecords has runLostRecordChanges call change, and returns its error.
func (r *run) changeLostRecords(ctx context.Context, change func() (hasStaged bool, _ error)) error {
	result := make(chan error, 1)
	select {
	case r.lostRecordChanges <- lostRecordChange{change, result}:
		return <-result
	case <-r.ended:
		return errReplaying
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runLostRecordChanges is the only goroutine that changes the returned and the quarantined records after recovery. It returns
// mirror.ErrLateRecords after a change has staged some.
func (r *run) runLostRecordChanges(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case next := <-r.lostRecordChanges:
			hasStaged, err := next.change()
			loadError := r.loadQuarantine()
			next.result <- err
			if loadError != nil {
				return loadError
			}
			if hasStaged {
				return mirror.ErrLateRecords
			}
		}
	}
}
