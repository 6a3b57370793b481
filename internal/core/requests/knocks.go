package requests

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/knocks"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	defaultKnockListLength = 500
	// minKnockListInterval bounds the work that a moderator's watch causes while knocks keep arriving.
	minKnockListInterval = 200 * time.Millisecond
	// refusalReuseDuration is how long a server outside a room renews knocks without asking the room's servers again.
	refusalReuseDuration = 2 * time.Second
)

// GuestRequests executes the requests about guest links and waiting rooms, and exchanges knocks with other servers. Methods
// that take a context are safe for concurrent use, and the others need an iteration.
type GuestRequests struct {
	service      *Service
	waitingRooms map[string]*waitingRoom
	knockCounts  knocks.Counts
	// pendingDecisions has the pb.KnockDecisions that await their answers, by request ID.
	pendingDecisions map[uint64]*pendingDecisions
	// pendingUses is by link ID.
	pendingUses map[string]*pendingUses
}

func newGuestRequests(service *Service) *GuestRequests {
	return &GuestRequests{
		service: service, waitingRooms: map[string]*waitingRoom{}, knockCounts: knocks.Counts{},
		pendingDecisions: map[uint64]*pendingDecisions{}, pendingUses: map[string]*pendingUses{},
	}
}

type waitingRoom struct {
	*knocks.WaitingRoom
	// gate is the one under which the waiting requests were decided.
	gate roomgraph.Gate
	// listedAt is the time of the last ListKnocks.
	listedAt clock.Time
	// storedVersion is the version of the knocks at the last storeKnockChange.
	storedVersion uint64
	// The fields below are used while this server is outside the room. refusedAt is when a server of the room last told a user to
	// knock, and moderatorServers is the last answer to an update.
	refusedAt        clock.Time
	moderatorServers []string
}

// observeGate has knockers and moderators ask again after a change of the room's gate. r may be nil.
func (w *waitingRoom) observeGate(r *rooms.Room) {
	if r != nil && r.IsCreated() && r.Admissions.GetGate() != w.gate {
		w.gate = r.Admissions.GetGate()
		w.WakeKnockers()
		w.MarkChanged()
	}
}

func (q *GuestRequests) ensureWaitingRoom(roomID string) *waitingRoom {
	if q.waitingRooms[roomID] == nil {
		created := &waitingRoom{WaitingRoom: knocks.New(q.knockCounts)}
		created.storedVersion, _ = created.GetVersion()
		q.waitingRooms[roomID] = created
	}
	return q.waitingRooms[roomID]
}

// WatchAdmission reports whether the user of knock may enter the room. Until then it keeps knock in the waiting room, and
// waits for up to timeout.
func (q *GuestRequests) WatchAdmission(ctx context.Context, roomID string, knock *pb.Knock, timeout time.Duration) (isAdmitted bool, _ error) {
	if err := event.ValidateRoomID(roomID); err != nil {
		return false, apierror.WrapInvalidArgument(err)
	}
	for deadline := q.service.rooms.Clock.Now().Add(timeout); ; {
		woken, err := q.attemptKnock(ctx, roomID, knock)
		if woken == nil {
			// The answer depends on state that may not be durable yet.
			if durabilityError := q.service.host.Read(ctx, func() error { return nil }); durabilityError != nil {
				return false, durabilityError
			}
			return err == nil, err
		}
		if isWoken, err := q.waitUntil(ctx, woken, deadline); !isWoken {
			return false, err
		}
	}
}

// waitUntil reports whether signal was closed before deadline.
func (q *GuestRequests) waitUntil(ctx context.Context, signal <-chan struct{}, deadline clock.Time) (bool, error) {
	waitContext, cancel := context.WithTimeout(ctx, deadline.Sub(q.service.rooms.Clock.Now()))
	defer cancel()
	err := q.service.host.Wait(waitContext, signal)
	if errors.Is(err, context.DeadlineExceeded) {
		return false, ctx.Err()
	}
	return err == nil, err
}

// attemptKnock returns the signal of a knock that waits, or else nil and why the user may not enter, if there is a reason.
func (q *GuestRequests) attemptKnock(ctx context.Context, roomID string, knock *pb.Knock) (<-chan struct{}, error) {
	var result struct {
		woken <-chan struct{}
		err   error
	}
	table, finished := q.service.rooms, make(chan struct{})
	finish := func(r *rooms.Room, refusal error) {
		if result.err = ctx.Err(); result.err == nil {
			result.woken, result.err = q.placeKnock(roomID, r, knock, refusal)
		}
		if waiting := q.waitingRooms[roomID]; waiting != nil && result.woken == nil && (result.err == nil || apierror.IsFinal(result.err)) {
			waiting.RemoveKnock(knock.UserId)
		}
		close(finished)
	}
	err := q.service.host.Run(ctx, func() error {
		if err := cmp.Or(table.CheckReady(), table.Accounts.CheckAccess(knock.UserId, "")); err != nil {
			return err
		}
		if waiting := q.waitingRooms[roomID]; waiting != nil && waiting.HasKnock(knock.UserId) && waiting.refusedAt != 0 && table.Now.Sub(waiting.refusedAt) < refusalReuseDuration {
			result.woken = waiting.RenewKnock(knock, "", table.Now)
			close(finished)
			return nil
		}
		table.CheckEntry(roomID, knock.UserId, table.Request, finish)
		return nil
	})
	if err == nil {
		err = q.service.host.Wait(ctx, finished)
	}
	if err != nil {
		return nil, err
	}
	return result.woken, result.err
}

// placeKnock takes the results of rooms.Table.CheckEntry.
func (q *GuestRequests) placeKnock(roomID string, r *rooms.Room, knock *pb.Knock, refusal error) (<-chan struct{}, error) {
	table := q.service.rooms
	if known, _ := errors.AsType[*apierror.Error](refusal); known == nil || known.Denial.GetCause() != pb.DenialCause_DENIAL_CAUSE_MUST_KNOCK {
		return nil, refusal
	}
	if err := table.GuestRecords.CheckRefusal(roomID, knock.UserId); err != nil {
		return nil, err
	}
	placed := &pb.Knock{UserId: knock.UserId, Name: knock.Name, Kind: knock.Kind, KnockedAtMs: table.Clock.WallTime().UnixMilli()}
	if r != nil {
		if link := r.Admissions.FindLink(knock.UserId); link != nil {
			if placed.LockId = link.LockId; q.admitDirectly(r, knock.UserId, link) {
				return nil, nil
			}
		}
	}
	waiting := q.ensureWaitingRoom(roomID)
	if waiting.refusedAt = 0; r == nil {
		waiting.refusedAt = table.Now
	}
	waiting.observeGate(r)
	woken := waiting.RenewKnock(placed, cmp.Or(table.GuestRecords.FindSponsor(roomID, knock.UserId), knock.UserId), table.Now)
	if woken == nil {
		return nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, limits.KnockPollTimeout,
			"the waiting room is full: server %s holds at most %d knocks for one room, and %d in all, of which the guests of one account get at most %d and %d",
			table.ServerName, limits.MaxRoomKnockCount, limits.MaxServerKnockCount, limits.GetShare(limits.MaxRoomKnockCount), limits.GetShare(limits.MaxServerKnockCount))
	}
	return woken, nil
}

// WithdrawKnock ends the knock of userID, if there is one.
func (q *GuestRequests) WithdrawKnock(ctx context.Context, roomID, userID string) error {
	return q.service.host.Run(ctx, func() error {
		if waiting := q.waitingRooms[roomID]; waiting != nil {
			waiting.WithdrawKnock(userID)
		}
		return nil
	})
}

// ListKnocks returns the oldest knocks that the moderator userID can admit.
func (q *GuestRequests) ListKnocks(ctx context.Context, userID string, request *pb.ListKnocksRequest) (*pb.ListKnocksResponse, error) {
	response, source := &pb.ListKnocksResponse{}, q.service.rooms.Clock
	deadline := source.Now().Add(limits.KnockPollTimeout)
	if request.KnownVersion != 0 {
		if err := source.Sleep(ctx, minKnockListInterval); err != nil {
			return nil, err
		}
	}
	for mayWait := true; ; mayWait = false {
		var changed <-chan struct{}
		err := q.service.host.Run(ctx, func() error {
			r, err := q.findModeratedRoom(request.RoomId, userID)
			if err != nil {
				return err
			}
			waiting := q.ensureWaitingRoom(r.ID)
			waiting.observeGate(r.Room)
			waiting.listedAt = q.service.rooms.Now
			if response.Version, changed = waiting.GetVersion(); !mayWait || response.Version != request.KnownVersion {
				response.Knocks, changed = r.selectKnocks(waiting.ListKnocks), nil
			}
			return nil
		})
		if err == nil && changed != nil {
			_, err = q.waitUntil(ctx, changed, deadline)
		}
		if err != nil {
			return nil, err
		}
		if changed == nil {
			break
		}
	}
	sortKnocks(response.Knocks)
	response.TotalCount = uint32(len(response.Knocks))
	response.Knocks = response.Knocks[:min(response.TotalCount, cmp.Or(request.Limit, defaultKnockListLength))]
	return response, nil
}

func sortKnocks(sorted []*pb.Knock) {
	slices.SortFunc(sorted, func(a, b *pb.Knock) int {
		return cmp.Or(cmp.Compare(a.KnockedAtMs, b.KnockedAtMs), cmp.Compare(a.UserId, b.UserId))
	})
}

// selectKnocks returns those of candidates that the room's state permits. Their servers may not have that state yet.
func (r *Room) selectKnocks(candidates func(yield func(*pb.Knock) bool)) (selected []*pb.Knock) {
	gate, isExcluded := r.Admissions.GetGate(), map[string]bool{}
	for knock := range candidates {
		serverName := event.GetServerName(knock.UserId)
		if _, isKnown := isExcluded[serverName]; !isKnown {
			isExcluded[serverName] = r.IsRevoked(serverName) || r.GetState().GetMembership(event.FormatServerUserID(serverName)) == pb.RoomMembership_ROOM_MEMBERSHIP_BAN
		}
		if !isExcluded[serverName] && r.Admissions.IsKnockListed(gate, knock) {
			selected = append(selected, knock)
		}
	}
	return selected
}
