package requests

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// readRoom runs read in an iteration for a member of the room, and returns once what it saw is durable.
func (s *Service) readRoom(ctx context.Context, roomID, userID string, read func(*Room)) error {
	return s.readFoundRoom(ctx, func() (*Room, error) { return s.findMemberRoom(roomID, userID) }, read)
}

func (s *Service) readFoundRoom(ctx context.Context, findRoom func() (*Room, error), read func(*Room)) error {
	return s.host.Read(ctx, func() error {
		r, err := findRoom()
		if err == nil {
			err = r.CheckRequest(roomsync.ListMembers)
		}
		if err == nil {
			read(r)
		}
		return err
	})
}

// GetRoom returns a room's resolved state. It reads each page of members in a separate iteration, so a later page can
// show a later state.
func (s *Service) GetRoom(ctx context.Context, roomID, userID string) (*pb.GetRoomResponse, error) {
	var response *pb.GetRoomResponse
	var state *roomgraph.Graph
	var members roomgraph.MemberList
	for isComplete := false; !isComplete; {
		err := s.host.Read(ctx, func() error {
			r, err := s.findJoinedRoom(roomID, userID)
			if err != nil {
				return err
			}
			// A rebuilt or reloaded graph numbers its state keys differently, so the listing starts again.
			if r.GetState() != state {
				if err := cmp.Or(r.CheckIdle(), r.CheckRequest(roomsync.ReadEvents), r.CheckRequest(roomsync.ListMembers)); err != nil {
					return err
				}
				response, state, members = s.describeRoom(r), r.GetState(), roomgraph.MemberList{}
			}
			isComplete, err = state.ReadMemberPage(&members)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	for _, entry := range response.Entries {
		members.AddAttendee(entry.UserId)
	}
	response.Members = members.SortMembers()
	sortEntries(response.Entries)
	return response, nil
}

// describeRoom returns the settings and the call entries of r, without its member list.
func (s *Service) describeRoom(r *Room) *pb.GetRoomResponse {
	response := describeSettings(r)
	response.Entries = s.listEntries(r, func(entry *roster.Entry) bool {
		return r.GetExclusion(entry) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	})
	return response
}

// GetRoster returns a room's roster and heads.
func (s *Service) GetRoster(ctx context.Context, roomID, userID string) (*pb.GetRosterResponse, error) {
	return s.readRoster(ctx, func() (*Room, error) { return s.findMemberRoom(roomID, userID) })
}

// GetRoomRoster is GetRoster for the operator.
func (s *Service) GetRoomRoster(ctx context.Context, roomID string) (*pb.GetRosterResponse, error) {
	return s.readRoster(ctx, func() (*Room, error) {
		if err := cmp.Or(apierror.WrapInvalidArgument(event.ValidateRoomID(roomID)), s.rooms.CheckReady()); err != nil {
			return nil, err
		}
		r, err := s.findRoom(roomID)
		if r != nil {
			err = cmp.Or(r.CheckIdle(), r.CheckRequest(roomsync.ReadEvents))
		}
		if err == nil && (r == nil || !r.Own.IsParticipant) {
			err = apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "server %s is not in room %s", s.rooms.ServerName, roomID)
		}
		return r, err
	})
}

// readRoster waits until each listed member has recent evidence, and fails after roomsync.MaxOutageWait (P3).
func (s *Service) readRoster(ctx context.Context, findRoom func() (*Room, error)) (*pb.GetRosterResponse, error) {
	for startedAt := s.rooms.Clock.Now(); ; {
		var response *pb.GetRosterResponse
		var incomplete error
		var oldestName string
		var evidenceAt clock.Time
		err := s.readFoundRoom(ctx, findRoom, func(r *Room) {
			oldest, at := findOldestEvidence(r.Room, startedAt, s.rooms.Now)
			if incomplete, oldestName, evidenceAt = r.RequireRoster(true), oldest.Peer.Name, at; incomplete == nil && !isOutdated(at, s.rooms.Now) {
				response = &pb.GetRosterResponse{Entries: s.listEntries(r, (*roster.Entry).IsListed), Heads: r.listHeads()}
			}
		})
		if err = cmp.Or(err, incomplete); err != nil {
			return nil, err
		}
		if response != nil {
			sortEntries(response.Entries)
			slices.SortFunc(response.Heads, bytes.Compare)
		}
		switch now := s.rooms.Clock.Now(); {
		case response != nil && !isOutdated(evidenceAt, now):
			return response, nil
		case now.Sub(startedAt) >= roomsync.MaxOutageWait:
			return nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
				"server %s is over %v behind the events of server %s, whose members may have left", s.rooms.ServerName, limits.MaxAdditionAge, oldestName)
		}
		if err := waitForEvidence(ctx, s.host); err != nil {
			return nil, err
		}
	}
}

func (r *Room) listHeads() (heads [][]byte) {
	for _, writer := range r.Origins {
		for _, position := range writer.Streams {
			if position.Complete > 0 {
				heads = append(heads, bytes.Clone(position.Tip[:]))
			}
		}
	}
	return heads
}

func (s *Service) listEntries(r *Room, isListed func(*roster.Entry) bool) (entries []*pb.RosterEntry) {
	r.Stage.Refresh()
	wallTime := s.rooms.Clock.WallTime()
	for _, o := range r.Origins {
		for entry := range o.Entries.ListEntries() {
			if isListed(entry) {
				entries = append(entries, s.describeEntry(entry, wallTime))
			}
		}
	}
	return entries
}

func (s *Service) describeEntry(entry *roster.Entry, wallTime time.Time) *pb.RosterEntry {
	var expiresAt *timestamppb.Timestamp
	if expiry := entry.Origin.GetExpiryTime(entry); expiry != 0 {
		expiresAt = timestamppb.New(wallTime.Add(expiry.Sub(s.rooms.Now)).Truncate(time.Millisecond))
	}
	content, profile := entry.Content, event.ReadProfile(entry.Content)
	return &pb.RosterEntry{
		MembershipId: entry.ID[:], UserId: entry.UserID, DeviceId: content.DeviceId, PublicKey: content.PublicKey,
		IdentityKey: content.IdentityKey, IsSender: entry.IsSender(), ApplicationData: content.ApplicationData, ExpiresAt: expiresAt,
		Name: profile.Name, Kind: profile.Kind,
		StageRole: entry.Stage.Role, HandRaisedAtUs: entry.Stage.HandRaisedAtUs,
	}
}

func sortEntries(entries []*pb.RosterEntry) {
	slices.SortFunc(entries, func(a, b *pb.RosterEntry) int { return bytes.Compare(a.MembershipId, b.MembershipId) })
}
