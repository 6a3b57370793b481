package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/livekit/protocol/livekit"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/sfu"
)

// sweepInterval separates the passes over a room whose roster does not change. They find what no change announces: a
// participant that has bypassed the proxy or raced with its leave, the leave of a hidden member, and all that an outage has hidden.
const sweepInterval = 500 * time.Millisecond

// reconciler makes LiveKit's participants agree with the rosters. Each pass over a room compares all of them, so a failed
// request or a missed change needs no retry of its own.
type reconciler struct {
	monitor     *sfu.Monitor
	liveKit     *liveKitClient
	connections *connectionTable
	metrics     *metrics
	logger      *slog.Logger
	tasks       sync.WaitGroup

	mutex sync.Mutex // guards the fields below
	// workers has the rooms that LiveKit has listed last, by room ID.
	workers    map[string]*roomWorker
	liveKitErr error
}

// roomWorker is the goroutine of one room, so a slow room delays no other.
type roomWorker struct {
	roomID string
	// passRequests has a value while a pass is due.
	passRequests chan struct{}
	stop         context.CancelFunc
	// pendingIdentities has the participants with a request to LiveKit in flight.
	pendingIdentities sync.Map
	// counts has the participants of the last pass by sfu.Status.
	counts [sfu.Left + 1]int
}

func newReconciler(monitor *sfu.Monitor, liveKit *liveKitClient, connections *connectionTable, metrics *metrics, logger *slog.Logger) *reconciler {
	return &reconciler{
		monitor: monitor, liveKit: liveKit, connections: connections, metrics: metrics, logger: logger,
		liveKitErr: errors.New("LiveKit has not answered yet"),
	}
}

func (r *reconciler) checkLiveKit() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.liveKitErr
}

// requestPass ignores a room that LiveKit has not listed. The next sweep finds a new one.
func (r *reconciler) requestPass(roomID string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if worker := r.workers[roomID]; worker != nil {
		select {
		case worker.passRequests <- struct{}{}:
		default:
		}
	}
}

func (r *reconciler) run(ctx context.Context) {
	defer r.tasks.Wait()
	log := statusLog{logger: r.logger, peer: "LiveKit"}
	for {
		roomIDs, err := r.liveKit.listRoomIDs(ctx)
		if ctx.Err() != nil {
			return
		}
		log.logStatus(err)
		r.replaceWorkers(ctx, roomIDs, err)
		for _, roomID := range roomIDs {
			r.requestPass(roomID)
		}
		if (clock.System{}).Sleep(ctx, sweepInterval) != nil {
			return
		}
	}
}

func (r *reconciler) replaceWorkers(ctx context.Context, roomIDs []string, listErr error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.liveKitErr = nil; listErr != nil {
		r.liveKitErr = fmt.Errorf("list LiveKit's rooms: %w", listErr)
		r.metrics.liveKitErrors.Inc()
		return
	}
	previous := r.workers
	r.workers = make(map[string]*roomWorker, len(roomIDs))
	for _, roomID := range roomIDs {
		worker := previous[roomID]
		if delete(previous, roomID); worker == nil {
			workerContext, stop := context.WithCancel(ctx)
			worker = &roomWorker{roomID: roomID, passRequests: make(chan struct{}, 1), stop: stop}
			r.tasks.Go(func() { r.runWorker(workerContext, worker) })
		}
		r.workers[roomID] = worker
	}
	for _, worker := range previous {
		worker.stop()
	}
}

func (r *reconciler) runWorker(ctx context.Context, worker *roomWorker) {
	defer r.countParticipants(worker, nil)
	for {
		select {
		case <-worker.passRequests:
			r.reconcileRoom(ctx, worker)
		case <-ctx.Done():
			return
		}
	}
}

func (r *reconciler) countParticipants(worker *roomWorker, states []sfu.State) {
	previous := worker.counts
	clear(worker.counts[:])
	for _, state := range states {
		worker.counts[state.Status]++
	}
	for status, count := range worker.counts {
		r.metrics.participants.WithLabelValues(sfu.Status(status).String()).Add(float64(count - previous[status]))
	}
}

func (r *reconciler) reconcileRoom(ctx context.Context, worker *roomWorker) {
	roomID := worker.roomID
	listed, err := r.liveKit.listParticipants(ctx, roomID)
	if !r.checkResult(ctx, err, "list the participants", "room", roomID) {
		return
	}
	var participants []*livekit.ParticipantInfo
	var ids []sfu.MembershipID
	unlistedIDs := r.connections.listMemberships(roomID)
	for _, participant := range listed {
		// A connection with LiveKit's parameter "publish" has an identity with a suffix.
		identity, _, _ := strings.Cut(participant.Identity, "#")
		if id, err := sfu.ParseMembershipID(identity); err == nil && participant.State != livekit.ParticipantInfo_DISCONNECTED {
			participants, ids = append(participants, participant), append(ids, id)
			delete(unlistedIDs, id)
		}
	}
	listedCount := len(ids)
	for id := range unlistedIDs {
		participants, ids = append(participants, &livekit.ParticipantInfo{Identity: id.String()}), append(ids, id)
	}
	states := r.monitor.GetStates(ctx, roomID, ids)
	if unknownCount := worker.counts[sfu.Unknown]; unknownCount == 0 && ctx.Err() == nil {
		r.logFirstUnknown(roomID, states[:listedCount])
	}
	r.countParticipants(worker, states[:listedCount])
	for index, state := range states {
		participant := participants[index]
		maySend := decidePublishing(state, participant)
		// LiveKit lists a participant again when it publishes.
		if state.Status != sfu.Left && (index >= listedCount || maySend == participant.GetPermission().GetCanPublish()) {
			continue
		}
		if _, isPending := worker.pendingIdentities.LoadOrStore(participant.Identity, true); !isPending {
			r.tasks.Go(func() {
				defer worker.pendingIdentities.Delete(participant.Identity)
				if state.Status == sfu.Left {
					r.evictParticipant(ctx, roomID, participant.Identity, ids[index], state)
				} else {
					r.changePermission(ctx, roomID, participant.Identity, maySend)
				}
			})
		}
	}
}

func (r *reconciler) logFirstUnknown(roomID string, states []sfu.State) {
	for _, state := range states {
		if state.Status == sfu.Unknown {
			r.logger.Warn("keeping participants whose state is unknown", "room", roomID, "cause", state.Cause)
			return
		}
	}
}

// decidePublishing grants nothing to a membership of unknown state, and takes away only what its hidden entry has lost.
func decidePublishing(state sfu.State, participant *livekit.ParticipantInfo) bool {
	if state.Status == sfu.Listed {
		return state.MaySend
	}
	return participant.GetPermission().GetCanPublish() && (state.UserID == "" || state.MaySend)
}

func (r *reconciler) evictParticipant(ctx context.Context, roomID, identity string, id sfu.MembershipID, state sfu.State) {
	attributes := []any{"room", roomID, "membership", identity}
	connections := r.connections.takeConnections(roomID, id)
	for _, connection := range connections {
		// The delay lets LiveKit tell the participant why it ends.
		time.AfterFunc(sweepInterval, connection.close)
	}
	err := r.liveKit.removeParticipant(ctx, roomID, identity)
	if !r.checkResult(ctx, err, "evict a participant", attributes...) {
		isGone := isNotFound(err) && len(connections) == 0
		if isGone || !r.checkResult(ctx, r.liveKit.replaceParticipant(ctx, roomID, identity), "replace a participant", attributes...) {
			return
		}
	}
	r.metrics.evictions.WithLabelValues(strings.ToLower(strings.TrimPrefix(state.LeaveReason.String(), "LEAVE_REASON_"))).Inc()
	r.logger.Info("evicted a participant", append(attributes, "reason", state.LeaveReason)...)
}

// changePermission disconnects a participant whose right to publish it fails to take. A reconnection has the present rights.
func (r *reconciler) changePermission(ctx context.Context, roomID, identity string, maySend bool) {
	attributes := []any{"room", roomID, "membership", identity}
	err := r.liveKit.setPublishing(ctx, roomID, identity, maySend)
	if r.checkResult(ctx, err, "change a permission", attributes...) {
		r.metrics.permissionChanges.Inc()
		r.logger.Info("changed a permission", append(attributes, "can_publish", maySend)...)
	} else if !maySend && !isNotFound(err) {
		r.checkResult(ctx, r.liveKit.replaceParticipant(ctx, roomID, identity), "replace a participant", attributes...)
	}
}

// checkResult reports whether a request to LiveKit has succeeded. A room or participant that is gone already is no failure to log.
func (r *reconciler) checkResult(ctx context.Context, err error, action string, attributes ...any) bool {
	if err != nil && !isNotFound(err) && ctx.Err() == nil {
		r.metrics.liveKitErrors.Inc()
		r.logger.Warn("LiveKit failed to "+action, append(attributes, "error", err)...)
	}
	return err == nil
}
