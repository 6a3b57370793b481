package requests

import (
	"cmp"
	"context"
	"strings"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A link with max_uses issues a token only for a use that a write quorum of mirrors has (P1), and any other use is returned to it.

// pendingUses are the counted uses of one link that may still be returned.
type pendingUses struct {
	count int
	// finished is closed when count is zero.
	finished chan struct{}
}

// redemption is the state of one call of RedeemLink.
type redemption struct {
	*GuestRequests
	roomID, linkID, userID string
	roomName, creatorID    string
	// isLogSaved is set once a write quorum has had the log during this call. Until then a link with max_uses counts no use, so
	// the repetitions during an outage write nothing.
	isLogSaved bool
	// isLimited, isCounted and awaited are results of countUse. awaited is set if pending uses decide whether one is left.
	isLimited, isCounted bool
	awaited              <-chan struct{}
}

// RedeemLink counts one use of a link whose secret the caller has verified, for the new guest userID. creatorID is that of the link.
func (q *GuestRequests) RedeemLink(ctx context.Context, roomID, userID string) (roomName, creatorID string, err error) {
	r, host := &redemption{GuestRequests: q, roomID: roomID, linkID: event.GetGuestLinkID(userID), userID: userID}, q.service.host
	for !r.isCounted {
		receipt, missingMirrors, err := host.WriteToQuorum(ctx, func(finish func(*event.Event, error)) { finish(nil, r.countUse()) })
		if err == nil && r.isLimited && len(missingMirrors) > 0 {
			receipt.MissingMirrors = missingMirrors
			err = apierror.NewUnsaved(receipt, "guest link %s has max_uses, and its use is not saved yet: it has not reached the mirrors %s; no token was issued and no use was counted, so try again",
				r.linkID, strings.Join(missingMirrors, ", "))
		}
		if r.isCounted && r.isLimited {
			// An unsaved answer promises that the use is returned, which must be durable by then.
			if finishErr := r.finishUse(context.WithoutCancel(ctx), err == nil); err != nil {
				err = cmp.Or(finishErr, err)
			}
		}
		if err == nil && r.awaited != nil {
			err = host.Wait(ctx, r.awaited)
		}
		if err != nil {
			return "", "", err
		}
		r.isLogSaved = true
	}
	return r.roomName, r.creatorID, nil
}

func (r *redemption) countUse() error {
	table := r.service.rooms
	room, err := r.service.findRoom(r.roomID)
	if room == nil {
		return cmp.Or(err, r.service.host.CheckUnknownRooms(), NewInvalidLinkError(r.roomID))
	}
	if err := cmp.Or(table.CheckLoad(), room.CheckIdle(), room.CheckRequest(roomsync.UseState), room.CheckRequest(roomsync.AdmitJoin)); err != nil {
		return err
	}
	link, pending := room.Admissions.FindLink(r.userID), r.pendingUses[r.linkID]
	r.creatorID, r.isLimited, r.awaited = link.GetCreatorId(), link.GetMaxUses() != 0, nil
	isUsedUp := r.isLimited && link.UseCount >= link.MaxUses
	// The link of a valid secret is deleted only after it has ended.
	switch err := room.Admissions.CheckLink(link); {
	case link == nil || !link.IsRevoked && table.GuestRecords.HasLinkExpired(link):
		table.GuestRecords.CommitExpiry(link)
		return rooms.NewDenialError(pb.DenialCause_DENIAL_CAUSE_LINK_EXPIRED, "guest link %s of room %s has expired", r.linkID, r.roomID)
	case err != nil:
		return cmp.Or(room.CheckRequest(roomsync.RefuseJoin), err)
	case isUsedUp && pending != nil:
		r.awaited = pending.finished
		return nil
	case isUsedUp:
		return rooms.NewDenialError(pb.DenialCause_DENIAL_CAUSE_LINK_USED_UP, "guest link %s of room %s has been used %d times, which is its max_uses", r.linkID, r.roomID, link.MaxUses)
	case r.isLimited && !r.isLogSaved:
		return nil
	case r.isLimited:
		pending = cmp.Or(pending, &pendingUses{finished: make(chan struct{})})
		pending.count++
		r.pendingUses[r.linkID] = pending
	}
	link.UseCount++
	table.GuestRecords.CommitLink(link)
	r.admitDirectly(room.Room, r.userID, link)
	r.roomName, r.isCounted = room.GetState().GetName(), true
	return nil
}

// finishUse ends a pending use, and returns it to the link unless it gets a token.
func (r *redemption) finishUse(ctx context.Context, hasToken bool) error {
	host, records := r.service.host, &r.service.rooms.GuestRecords
	err := host.Run(ctx, func() error {
		if link := records.FindLink(r.roomID, r.linkID); link != nil && !hasToken {
			link.UseCount--
			records.CommitLink(link)
		}
		pending := r.pendingUses[r.linkID]
		if pending.count--; pending.count == 0 {
			close(pending.finished)
			delete(r.pendingUses, r.linkID)
		}
		return nil
	})
	if err != nil || hasToken {
		return err
	}
	return host.Read(ctx, func() error { return nil })
}
