package edge

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// baseJoinCost is the packets that the joining device itself needs. Each idle device of its call adds
	// costPerDevice: a write and its answer.
	baseJoinCost  = 8
	costPerDevice = 2
	// maxJoinDelay is how long a join waits before it is shed. An SDK dials again after 2.5 s without an answer.
	maxJoinDelay = time.Second
	// Retry hints space the retries of shed joins by at least retrySpacing, and so that answering them takes at
	// most retryShare of the packet rate. With maxRetryDelay and the SDK's jitter, every joiner retries within 10
	// s of the end of an overload.
	retrySpacing  = 2 * time.Millisecond
	retryShare    = 0.02
	minRetryDelay = time.Second
	maxRetryDelay = 5 * time.Second
	// coreRetryDelay replaces minRetryDelay and retrySpacing while the node only waits for the core, as in a failover.
	// A retry costs the core nothing, and a long hint would outlast that wait.
	coreRetryDelay = 200 * time.Millisecond
	// peerJoinSpacing is the least time between two joins to the rooms that are shared with an overloaded peer.
	peerJoinSpacing = 20 * time.Millisecond
	// maxPeerDelayAge is the age from which a join no longer waits for such a peer. P5: 1 s + maxRetryDelay with a jitter of a half + maxJoinDelay < 10 s.
	maxPeerDelayAge = time.Second

	overloadCheckInterval = 250 * time.Millisecond
	// overloadLinger is how long after the last shed join or late write the edge counts as overloaded.
	overloadLinger = 3 * time.Second
	// overloadPace is the wait of writes from which the edge is overloaded.
	overloadPace = budget.MaxPace * 3 / 4
)

// overloadState is what the edge reports about its load.
type overloadState struct {
	// pace and redialInterval are of type time.Duration, for the devices' frames.
	pace, redialInterval atomic.Int64
	isOverloaded         atomic.Bool
	// hasLateResumes is set while handshakes or resumes wait at this edge.
	hasLateResumes atomic.Bool
	// overloadedAt and retryAt are of type clock.Time: the last sign of overload, and the last retry that was suggested.
	overloadedAt, retryAt atomic.Int64
}

// AdmitJoin implements gateway.Session.
func (s *session) AdmitJoin(ctx context.Context, join *pb.Join) error {
	e := s.edge
	// A device that lost its connection before the snapshot repeats its Join. It is never shed, because the retry
	// hint could be longer than its lease (P6).
	if s.repeatsJoin(join) {
		return nil
	}
	cost, overloadedPeer := baseJoinCost, (*server)(nil)
	if r := e.findRoom(join.RoomId); r != nil {
		cost, overloadedPeer = r.estimateJoinCost(join.IsSender)
	}
	ctx, cancel := context.WithTimeout(ctx, maxJoinDelay)
	defer cancel()
	isPeerReady := overloadedPeer == nil || time.Duration(join.AgeMs)*time.Millisecond >= maxPeerDelayAge || e.waitForPeer(ctx, overloadedPeer)
	if !isPeerReady {
		return e.shedJoin("server %s, which is in room %s, is overloaded", overloadedPeer.name, join.RoomId)
	}
	if err := e.options.Budget.Wait(ctx, budget.Join, cost); err == nil {
		return nil
	}
	e.overload.overloadedAt.Store(int64(e.options.Clock.Now()))
	return e.shedJoin("server %s is overloaded: it has no %s for a new join", e.self.name, e.getShortage())
}

// estimateJoinCost returns the packets that a join would add. A device that is due a write anyway adds none.
func (r *room) estimateJoinCost(isSender bool) (cost int, overloadedPeer *server) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cost = baseJoinCost
	affected := r.outboxes
	if !isSender {
		affected = affected[r.summaryOutboxCount:]
	}
	for _, own := range affected {
		if (own.version == r.version || own.followsSummary()) && (isSender || own.isSender) {
			cost += costPerDevice
		}
	}
	for _, remote := range r.origins[1:] {
		if remote.memberCount > 0 && remote.isFollowing && remote.server.isOverloaded.Load() {
			overloadedPeer = remote.server
		}
	}
	return cost, overloadedPeer
}

// waitForPeer reports whether a join's slot came before ctx ended.
func (e *Edge) waitForPeer(ctx context.Context, peer *server) bool {
	delay, isReserved := reserveSlot(&peer.joinAt, e.options.Clock.Now(), peerJoinSpacing, maxJoinDelay/2)
	return isReserved && e.options.Clock.Sleep(ctx, delay) == nil
}

// reserveSlot advances the clock.Time in lastAt by spacing, unless that slot would be more than maxDelay away.
func reserveSlot(lastAt *atomic.Int64, now clock.Time, spacing, maxDelay time.Duration) (delay time.Duration, isReserved bool) {
	for {
		previous := lastAt.Load()
		slotAt := max(clock.Time(previous).Add(spacing), now)
		if slotAt.Sub(now) > maxDelay {
			return maxDelay, false
		}
		if lastAt.CompareAndSwap(previous, int64(slotAt)) {
			return slotAt.Sub(now), true
		}
	}
}

func (e *Edge) shedJoin(format string, arguments ...any) error {
	e.metrics.shedJoins.Inc()
	status, minSpacing, minDelay := e.options.Budget.GetStatus(), retrySpacing, minRetryDelay
	if status.Shortage == budget.CoreShortage {
		minSpacing, minDelay = 0, coreRetryDelay
	}
	var delay time.Duration
	// Until the edge has the rosters, any joiner may be a member with a running lease, so it gets the shortest
	// hint (P6).
	if link := e.link.Load(); link != nil && link.isSynchronized.Load() {
		spacing := max(minSpacing, time.Duration(float64(time.Second)/(retryShare*status.Rate)))
		delay, _ = reserveSlot(&e.overload.retryAt, e.options.Clock.Now(), spacing, maxRetryDelay-minRetryDelay)
	}
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, minDelay+delay, format, arguments...)
}

func (e *Edge) getShortage() budget.Shortage {
	return cmp.Or(e.options.Budget.GetStatus().Shortage, budget.PacketShortage)
}

// computeRedialInterval returns the interval over which devices should spread their reconnections after a restart,
// or zero if their default suffices. The kernel answers a dial before the budget sees it, so only the devices can
// prevent a burst of dials from being dropped.
func computeRedialInterval(status budget.Status) time.Duration {
	if status.RestartDuration <= limits.RedialInterval {
		return 0
	}
	return min(status.RestartDuration, limits.MaxRedialInterval)
}

// checkOverload publishes the pace, and logs the start and the end of an overload.
func (e *Edge) checkOverload() {
	state, status, now := &e.overload, e.options.Budget.GetStatus(), e.options.Clock.Now()
	state.pace.Store(int64(status.Pace))
	state.redialInterval.Store(int64(computeRedialInterval(status)))
	e.keys.SetPace(status.Pace)
	var requestWait, resumeWait time.Duration
	link := e.link.Load()
	if link != nil {
		requestWait, resumeWait = link.checkBacklog(now)
	}
	hasLateResumes := status.HasLateHandshakes || resumeWait >= overloadCheckInterval
	state.hasLateResumes.Store(hasLateResumes)
	if link != nil && hasLateResumes {
		link.scheduleBatch()
	}
	shortage := e.getShortage()
	if requestWait >= overloadRequestWait {
		shortage = budget.CoreShortage
	}
	if status.Pace >= overloadPace || status.IsCPUExhausted || requestWait >= overloadRequestWait {
		state.overloadedAt.Store(int64(now))
	}
	isOverloaded := now.Sub(clock.Time(state.overloadedAt.Load())) < overloadLinger
	switch wasOverloaded := state.isOverloaded.Swap(isOverloaded); {
	case isOverloaded && !wasOverloaded:
		e.options.Logger.Warn("overloaded: new joins wait, and running calls are served first",
			"shortage", shortage, "packets_per_second", int(status.Rate), "pace", status.Pace, "waiting_joins", status.WaitingJoinCount)
	case wasOverloaded && !isOverloaded:
		e.options.Logger.Info("no longer overloaded", "packets_per_second", int(status.Rate))
	}
}
