package requests

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// decisionTimeout is how long a knocker's server has to store one pb.KnockDecisions.
const decisionTimeout = 5 * time.Second

// KnockSelection is the knocks that a moderator decides on.
type KnockSelection interface {
	GetRoomId() string
	GetUserIds() []string
	GetAll() bool
}

// decisionPlan is what one iteration has authorised. Signing and delivery follow outside the event loop.
type decisionPlan struct {
	roomID, moderatorID string
	isAdmission         bool
	lockID              *uint64
	controlParents      [][]byte
	key                 ed25519.PrivateKey
}

type pendingDecisions struct {
	serverName string
	// answered is closed once storedCount and err are valid.
	answered    chan struct{}
	storedCount uint32
	err         error
}

// DecideKnocks admits or refuses the selected knocks, oldest first, and returns their number.
func (q *GuestRequests) DecideKnocks(ctx context.Context, moderatorID string, selection KnockSelection, isAdmission bool) (uint32, error) {
	if selection.GetAll() == (len(selection.GetUserIds()) > 0) {
		return 0, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "all is %t and user_ids has %d elements, expected exactly one of them to be set", selection.GetAll(), len(selection.GetUserIds()))
	}
	table, plan := q.service.rooms, decisionPlan{roomID: selection.GetRoomId(), moderatorID: moderatorID, isAdmission: isAdmission}
	var byServer map[string][]*pb.Knock
	var notifiedServers []string
	_, err := q.service.commitControls(ctx, plan.roomID, moderatorID, q.findModeratedRoom, func(r *Room, commit func(*pb.Event, error) error) error {
		if err := r.CheckRequest(roomsync.GrantAccess); err != nil {
			return err
		}
		byServer = map[string][]*pb.Knock{}
		for _, knock := range r.selectKnocks(q.ensureWaitingRoom(r.ID).listSelected(selection)) {
			serverName := event.GetServerName(knock.UserId)
			byServer[serverName] = append(byServer[serverName], knock)
			if isAdmission && !event.IsGuestUserID(knock.UserId) {
				if err := r.inviteAdmittedModerator(moderatorID, knock.UserId, commit); err != nil {
					return err
				}
			}
		}
		for serverName := range byServer {
			if isAdmission {
				isInvited, err := r.inviteServerUser(serverName, commit)
				if err != nil {
					return err
				}
				if isInvited {
					notifiedServers = r.GetState().ListServers()
				}
			}
		}
		plan.lockID, plan.controlParents, plan.key = r.Admissions.GetGate().GetLockID(), r.GetState().ListHeadIDs(), table.GetSigningKey()
		return nil
	})
	if err != nil {
		return 0, err
	}
	// An invited server may bootstrap the room from any of these.
	q.service.waitForDelivery(ctx, plan.roomID, notifiedServers, table.Clock.Now())
	var group errgroup.Group
	var decidedCount atomic.Uint32
	for serverName, selected := range maps.All(byServer) {
		group.Go(func() error {
			sortKnocks(selected)
			for part := range slices.Chunk(selected, limits.MaxKnockDecisionCount) {
				storedCount, err := q.deliverDecisions(ctx, plan.roomID, serverName, plan.buildDecisions(part))
				if err != nil {
					return err
				}
				decidedCount.Add(min(storedCount, uint32(len(part))))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return 0, cmp.Or[error](ctx.Err(), apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second, "%d decisions are stored, and the others may not be: %v", decidedCount.Load(), err))
	}
	return decidedCount.Load(), nil
}

func (w *waitingRoom) listSelected(selection KnockSelection) func(yield func(*pb.Knock) bool) {
	if selection.GetAll() {
		return w.ListKnocks
	}
	return func(yield func(*pb.Knock) bool) {
		for _, userID := range slices.Compact(slices.Sorted(slices.Values(selection.GetUserIds()))) {
			if knock := w.FindKnock(event.GetServerName(userID), userID); knock != nil && !yield(knock) {
				return
			}
		}
	}
}

func (p decisionPlan) buildDecisions(decided []*pb.Knock) *pb.KnockDecisions {
	message := &pb.KnockDecisions{RequestId: rand.Uint64(), ModeratorId: p.moderatorID, ControlParents: p.controlParents} //nolint:gosec // The answer's link identifies its sender.
	for _, knock := range decided {
		decision := &pb.KnockDecision{UserId: knock.UserId}
		if p.isAdmission {
			decision.Admission = event.NewAdmission(p.roomID, knock.UserId, p.moderatorID, false, p.lockID, p.key)
		}
		message.Decisions = append(message.Decisions, decision)
	}
	return message
}

// deliverDecisions returns the number of decisions that serverName has stored, once they are on its disk.
func (q *GuestRequests) deliverDecisions(ctx context.Context, roomID, serverName string, message *pb.KnockDecisions) (uint32, error) {
	host, table := q.service.host, q.service.rooms
	if serverName == table.ServerName {
		err := host.Read(ctx, func() error {
			q.waitingRooms[roomID].dropUnrequested(message)
			q.applyDecisions(roomID, message)
			return nil
		})
		if err != nil {
			return 0, err
		}
		return uint32(len(message.Decisions)), nil
	}
	pending := &pendingDecisions{serverName: serverName, answered: make(chan struct{})}
	err := host.Run(ctx, func() error {
		q.pendingDecisions[message.RequestId] = pending
		q.sendMessage(serverName, roomID, &pb.KnockMessage{Body: &pb.KnockMessage_Decisions{Decisions: message}})
		return nil
	})
	isAnswered := false
	if err == nil {
		isAnswered, err = q.waitUntil(ctx, pending.answered, table.Clock.Now().Add(decisionTimeout))
	}
	_ = host.Run(context.WithoutCancel(ctx), func() error { // A stopped engine has no waiting room.
		delete(q.pendingDecisions, message.RequestId)
		if waiting := q.waitingRooms[roomID]; waiting != nil && isAnswered && pending.err == nil {
			for _, decision := range message.Decisions {
				waiting.RemoveCopiedKnock(serverName, decision.UserId) // That server's updates are paced.
			}
		}
		return nil
	})
	if isAnswered {
		return pending.storedCount, pending.err
	}
	return 0, cmp.Or[error](err, apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "server %s did not answer within %v", serverName, decisionTimeout))
}

func (q *GuestRequests) applyDecisions(roomID string, message *pb.KnockDecisions) {
	q.service.rooms.GuestRecords.CommitDecisions(roomID, message.ControlParents, message.Decisions...)
	if waiting := q.waitingRooms[roomID]; waiting != nil {
		for _, decision := range message.Decisions {
			waiting.RemoveKnock(decision.UserId)
		}
	}
}

// dropUnrequested drops the decisions on users who have no knock: they have withdrawn it, another moderator has decided, or a failover
// has lost it and the user knocks again. So the first decision holds, and a peer cannot fill the store. w may be nil.
func (w *waitingRoom) dropUnrequested(message *pb.KnockDecisions) {
	message.Decisions = slices.DeleteFunc(message.Decisions, func(decision *pb.KnockDecision) bool { return w == nil || !w.HasKnock(decision.UserId) })
}
