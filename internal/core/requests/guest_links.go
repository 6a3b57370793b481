package requests

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// findModeratedRoom returns a room of version 4 in which userID is a moderator.
func (q *GuestRequests) findModeratedRoom(roomID, userID string) (*Room, error) {
	r, err := q.service.findJoinedRoom(roomID, userID)
	switch {
	case err != nil:
		return nil, err
	case !r.isModerator(userID):
		return nil, cmp.Or(r.CheckIdle(), r.checkRefusal(r.newNoModeratorError(userID)))
	case r.GetState().GetVersion() < event.RoomVersion4:
		return nil, r.checkRefusal(apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "guests and knocks need room version %d; upgrade room %s first", event.RoomVersion4, r.ID))
	}
	return r, r.CheckIdle()
}

// inviteServerUser lets the attendees of serverName enter a locked room, which takes one control event for each server. It
// reports whether it has committed one.
func (r *Room) inviteServerUser(serverName string, commit func(*pb.Event, error) error) (bool, error) {
	serverUserID := event.FormatServerUserID(serverName)
	if !r.Admissions.GetGate().IsLocked || r.isJoined(serverUserID) || r.GetState().GetMembership(serverUserID) == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE {
		return false, nil
	}
	return true, commit(event.NewMemberBody("", serverUserID, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""), nil)
}

// CreateLink stores a new link of the moderator userID.
func (q *GuestRequests) CreateLink(ctx context.Context, userID string, request *pb.CreateGuestLinkRequest) (link *pb.GuestLinkRecord, _ *pb.Receipt, _ error) {
	lifetime := cmp.Or(time.Duration(request.LifetimeSeconds)*time.Second, limits.DefaultGuestLinkLifetime)
	if lifetime > limits.MaxGuestLinkLifetime {
		return nil, nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "lifetime_seconds is %d, limit is %d", request.LifetimeSeconds, limits.MaxGuestLinkLifetime/time.Second)
	}
	table := q.service.rooms
	receipt, err := q.service.commitControls(ctx, request.RoomId, userID, q.findModeratedRoom, func(r *Room, commit func(*pb.Event, error) error) error {
		if err := cmp.Or(q.checkLinkLimits(r, userID), r.CheckRequest(roomsync.GrantAccess)); err != nil {
			return err
		}
		if _, err := r.inviteServerUser(table.ServerName, commit); err != nil {
			return err
		}
		link = r.Admissions.NewLink(userID, lifetime, request.MaxUses)
		table.GuestRecords.CommitLink(proto.CloneOf(link))
		return nil
	})
	return link, receipt, err
}

// maxStoredLinkCount bounds what ListLinks reads in one iteration.
const maxStoredLinkCount = 16 * limits.MaxGuestLinkCount

// checkLinkLimits fails unless userID may create another link. The owner needs no share, since the limits are those of its own room.
func (q *GuestRequests) checkLinkLimits(r *Room, userID string) error {
	records := &q.service.rooms.GuestRecords
	stored := records.ListLinks(r.ID)
	usable := slices.DeleteFunc(slices.Clone(stored), func(link *pb.GuestLinkRecord) bool {
		return link.IsRevoked || link.MaxUses != 0 && link.UseCount >= link.MaxUses && q.pendingUses[link.LinkId] == nil ||
			records.HasLinkExpired(link) || r.Admissions.HasLinkLostAuthority(link)
	})
	if len(usable) >= limits.MaxGuestLinkCount || len(stored) >= maxStoredLinkCount {
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "room %s has reached its limit of %d usable guest links on this server, or of %d with those that are used up or have ended within a day",
			r.ID, limits.MaxGuestLinkCount, maxStoredLinkCount)
	}
	hasShare := func(links []*pb.GuestLinkRecord, limit int) bool {
		own := slices.DeleteFunc(slices.Clone(links), func(link *pb.GuestLinkRecord) bool { return link.CreatorId != userID })
		return limits.HasShare(len(own), len(links), limit)
	}
	if userID != r.getOwnership().GetOwner() && (!hasShare(usable, limits.MaxGuestLinkCount) || !hasShare(stored, maxStoredLinkCount)) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "%s has its share of the %d usable or %d stored guest links of room %s on this server; revoke one, or ask the owner",
			userID, limits.MaxGuestLinkCount, maxStoredLinkCount, r.ID)
	}
	return nil
}

// ListLinks returns the links of a room by their expiry. One whose creator has ceased to be a moderator is listed as revoked.
func (q *GuestRequests) ListLinks(ctx context.Context, roomID, userID string) (links []*pb.GuestLinkRecord, err error) {
	err = q.service.host.Read(ctx, func() error {
		r, err := q.findModeratedRoom(roomID, userID)
		if err != nil {
			return err
		}
		links = q.service.rooms.GuestRecords.ListLinks(roomID)
		for _, link := range links {
			link.IsRevoked = link.IsRevoked || r.Admissions.HasLinkLostAuthority(link)
		}
		return nil
	})
	slices.SortStableFunc(links, func(a, b *pb.GuestLinkRecord) int { return cmp.Compare(a.ExpiresAtMs, b.ExpiresAtMs) })
	return links, err
}

// RevokeLink also ends the knocks of the link's guests.
func (q *GuestRequests) RevokeLink(ctx context.Context, roomID, userID, linkID string) (*pb.Receipt, error) {
	table := q.service.rooms
	return q.service.commitRequest(q.service.describeLinkRevocation(roomID, userID, linkID).attachTo(ctx), func() (*event.Event, error) {
		if _, err := q.findModeratedRoom(roomID, userID); err != nil {
			return nil, err
		}
		link := table.GuestRecords.FindLink(roomID, linkID)
		if link == nil {
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "server %s has no guest link %.80q of room %s; a link is revoked on the server in its URL", table.ServerName, linkID, roomID)
		}
		link.IsRevoked, link.ExpiresAtMs = true, min(link.ExpiresAtMs, table.Clock.WallTime().UnixMilli())
		table.GuestRecords.CommitLink(link)
		if waiting := q.waitingRooms[roomID]; waiting != nil {
			waiting.RemoveKnocks(func(knockerID string) bool { return event.GetGuestLinkID(knockerID) == linkID })
		}
		return nil, nil
	})
}

// NewInvalidLinkError does not say whether the room exists.
func NewInvalidLinkError(roomID string) error {
	return rooms.NewDenialError(pb.DenialCause_DENIAL_CAUSE_LINK_INVALID, "the secret is not that of a guest link of room %.100q on this server; the link may be incomplete", roomID)
}
