package engine

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// stallThreshold is the gap between two ticks from which the process counts as having been paused.
const stallThreshold = time.Second

// readiness is the progress of recovery. A start sets the flags in order. A long stall clears only
// isReady, because the server still knows all its own events.
type readiness struct {
	// isRecovered: the mirrors have been replayed, so the server can add to its log and state its marks.
	isRecovered bool
	// hasCaughtUp: the peers have been heard or have timed out, so leases fire and renewals start.
	hasCaughtUp bool
	// isReady: the server has renewed since, so it shows rosters and accepts joins.
	isReady bool
	// catchUpDeadline is when to stop waiting for peers, or zero when the server waits for none.
	catchUpDeadline clock.Time
	// hasLostRooms is set when peers name rooms that neither the disk nor a mirror has. Nothing then
	// tells how much is still to come, so the catch-up takes its full time.
	hasLostRooms bool
	// hasLostEvents is set when a peer or a mirror returns an own event that the disk lacks.
	hasLostEvents bool
	outage        shortOutage
	// awaitingLogStatus has the resumed memberships that wait for evidence of a disk loss (resume.go).
	awaitingLogStatus []*membership
	grace             gracePeriod
	// changed is closed and replaced when isReady is set.
	changed chan struct{}
}

// Replay applies one record of this server's log from a mirror. It is idempotent.
func (e *Engine) Replay(payload []byte) error {
	record := &pb.LogRecord{}
	if err := proto.Unmarshal(payload, record); err != nil {
		return fmt.Errorf("decode log record: %w", err)
	}
	// The record was sealed under this server's secret, so its signatures need no second check.
	events := make([]*event.Event, len(record.Events))
	for index, signed := range record.Events {
		var err error
		if events[index], err = event.Decode(signed); err != nil {
			return fmt.Errorf("decode log record: %w", err)
		}
	}
	applyRecord := func() error {
		for _, replayed := range events {
			r, err := e.ensureRoom(replayed.RoomID)
			if err != nil {
				return err
			}
			if e.applyEvent(r, replayed, fromMirror) && e.readiness.isRecovered {
				e.askFormerServers(r)
			}
		}
		for _, rule := range record.AccessRules {
			e.applyAccessRule(rule)
		}
		e.applyDecisions(record)
		e.applyWrites()
		return e.err
	}
	return e.retryWhileBusy(context.Background(), func() error { return e.update(applyRecord) })
}

// MarkRecovered reports that the mirrors have been replayed, and starts the catch-up from peers.
func (e *Engine) MarkRecovered() {
	_ = e.update(func() error { // A stopped engine has nothing to recover.
		e.readiness.isRecovered = true
		e.recordRecoveredLog()
		// An empty record places this run in the log, and gives every receipt an index to wait for.
		e.getWrites()
		e.getLogRecord(0)
		e.readiness.catchUpDeadline = e.now.Add(limits.RecoveryTimeout)
		e.markAllDirty()
		for _, r := range e.rooms {
			e.askFormerServers(r)
		}
		for _, p := range e.peers {
			e.requestDeferredRooms(p)
		}
		e.checkCatchUp()
		e.decideResumes()
		return nil
	})
}

// detectStall handles a gap in which the process did not run. Keep-alives from the gap are dated as
// old, so devices get time to send new ones.
func (e *Engine) detectStall(gap time.Duration) {
	if gap < stallThreshold {
		return
	}
	e.options.Logger.Warn("the process was stalled", "duration", gap)
	e.startGrace(e.now.Add(resumeTimeout))
	if gap >= limits.LinkTimeout && e.readiness.isRecovered {
		e.readiness.isReady, e.readiness.outage = false, shortOutage{}
		e.readiness.catchUpDeadline = e.now.Add(limits.RecoveryTimeout)
		e.expireOrigins()
	}
}

// checkCatchUp ends the wait for peers once each has renewed every shared room, or at the deadline.
func (e *Engine) checkCatchUp() {
	if deadline := e.readiness.catchUpDeadline; deadline == 0 || (e.now < deadline && e.isAwaitingPeer()) {
		return
	}
	e.readiness.catchUpDeadline = 0
	if !e.readiness.hasCaughtUp {
		e.readiness.hasCaughtUp = true
		e.markAllDirty()
	}
}

func (e *Engine) isAwaitingPeer() bool {
	if e.readiness.hasLostRooms && !e.readiness.hasCaughtUp {
		return true
	}
	offersOwnEvents := func(offer historyOffer) bool { return offer.stream.Origin == e.self.Name }
	for _, r := range e.rooms {
		for _, remote := range r.listRemoteOrigins() {
			if remote.isParticipant && r.own.isParticipant && (!remote.entries.IsFollowing() || slices.ContainsFunc(remote.offers, offersOwnEvents)) {
				return true
			}
		}
	}
	return false
}

// checkReady runs after each renewal of this server.
func (e *Engine) checkReady() {
	if e.readiness.isReady || e.readiness.catchUpDeadline != 0 {
		return
	}
	e.readiness.isReady = true
	e.endShortOutage()
	e.clearLoss()
	close(e.readiness.changed)
	e.readiness.changed = make(chan struct{})
	e.options.Logger.Info("ready", "devices", len(e.memberships), "rooms", len(e.rooms))
	e.markAllDirty()
	e.resumeParkedJoins()
}

// clearLoss forgets a disk loss once every membership of an earlier run is decided.
func (e *Engine) clearLoss() {
	if e.readiness.isReady && len(e.loads) == 0 && e.getLogStatus() == mirror.LogTruncated {
		e.options.Mirror.ClearLoss(e.getWrites())
	}
}

// CheckReady returns nil if the server shows rosters and accepts joins, and otherwise the cause.
func (e *Engine) CheckReady() error { return e.stage(e.requireReady) }

func (e *Engine) requireReady() error {
	var awaited string
	switch {
	case e.readiness.isReady:
		return nil
	case !e.readiness.isRecovered:
		awaited = "its mirrors"
	case e.readiness.catchUpDeadline != 0:
		awaited = "its peers"
	default:
		awaited = "its devices to resume"
	}
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, retryDelay, "server %s is not ready: it is waiting for %s", e.self.Name, awaited)
}

// updateWhenReady waits until the server is ready, and then runs change under the mutex.
func (e *Engine) updateWhenReady(ctx context.Context, change func()) error {
	for {
		var changed chan struct{}
		err := e.update(func() error {
			if e.readiness.isReady {
				change()
			} else {
				changed = e.readiness.changed
			}
			return nil
		})
		if err != nil || changed == nil {
			return err
		}
		if _, err := receive(ctx, e, changed); err != nil {
			return err
		}
	}
}
