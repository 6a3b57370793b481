package engine

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// readRoom runs read under the mutex for a member of the room, and returns once what it saw is durable.
func (e *Engine) readRoom(ctx context.Context, roomID, userID string, read func(*room)) error {
	return e.await(ctx, func() error {
		r, err := e.findMemberRoom(roomID, userID)
		if err == nil {
			read(r)
		}
		return err
	})
}

// GetRoom returns a room's resolved state. It releases the mutex after each page of members, so a later page
// can show a later state.
func (e *Engine) GetRoom(ctx context.Context, roomID, userID string) (*pb.GetRoomResponse, error) {
	var response *pb.GetRoomResponse
	var state *roomgraph.Graph
	var members roomgraph.MemberList
	for isComplete := false; !isComplete; {
		err := e.await(ctx, func() (err error) {
			// The list starts again after a rebuild or a load, which number the keys anew.
			if r := e.rooms[roomID]; r == nil || r.getState() != state {
				if r, err = e.findMemberRoom(roomID, userID); err != nil {
					return err
				}
				response, state, members = e.describeRoom(r), r.getState(), roomgraph.MemberList{}
			} else if _, err = e.findJoinedRoom(roomID, userID); err != nil {
				return err
			}
			isComplete, err = state.ReadMemberPage(&members)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	response.Members = members.SortMembers()
	sortEntries(response.Entries)
	return response, nil
}

// describeRoom omits the members.
func (e *Engine) describeRoom(r *room) *pb.GetRoomResponse {
	response := describeSettings(r)
	response.Entries = e.listEntries(r, func(entry *roster.Entry) bool {
		return r.getExclusion(entry) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	})
	return response
}

// GetRoster returns a room's roster and heads.
func (e *Engine) GetRoster(ctx context.Context, roomID, userID string) (*pb.GetRosterResponse, error) {
	response := &pb.GetRosterResponse{}
	var incomplete error
	err := e.readRoom(ctx, roomID, userID, func(r *room) {
		incomplete, response.Entries = e.requireRoster(r), e.listEntries(r, (*roster.Entry).IsListed)
		for _, writer := range r.Origins {
			for _, position := range writer.Streams {
				if position.Complete > 0 {
					response.Heads = append(response.Heads, bytes.Clone(position.Tip[:]))
				}
			}
		}
	})
	if err = cmp.Or(err, incomplete); err != nil {
		return nil, err
	}
	sortEntries(response.Entries)
	slices.SortFunc(response.Heads, bytes.Compare)
	return response, nil
}

func (e *Engine) listEntries(r *room, isListed func(*roster.Entry) bool) (entries []*pb.RosterEntry) {
	wallTime := e.options.Clock.WallTime()
	for _, o := range r.Origins {
		var expiresAt *timestamppb.Timestamp
		if expiry := o.Entries.GetExpiryTime(); expiry != 0 {
			expiresAt = timestamppb.New(wallTime.Add(expiry.Sub(e.now)).Truncate(time.Millisecond))
		}
		for entry := range o.Entries.ListEntries() {
			if isListed(entry) {
				content := entry.Content
				entries = append(entries, &pb.RosterEntry{
					MembershipId: entry.ID[:], UserId: entry.UserID, DeviceId: content.DeviceId, PublicKey: content.PublicKey,
					IdentityKey: content.IdentityKey, IsSender: content.IsSender, ApplicationData: content.ApplicationData, ExpiresAt: expiresAt,
				})
			}
		}
	}
	return entries
}

func sortEntries(entries []*pb.RosterEntry) {
	slices.SortFunc(entries, func(a, b *pb.RosterEntry) int { return bytes.Compare(a.MembershipId, b.MembershipId) })
}

// Status is the engine's part of the server's status.
type Status struct {
	// Unready is nil when the server is ready.
	Unready                                 error
	DeviceCount, CallCount, LoadedRoomCount int
	Peers                                   map[string]PeerStatus
}

// PeerStatus is the engine's view of one peer.
type PeerStatus struct {
	SharedRoomCount int
	// RenewalAge counts from the start of this server until the peer's first renewal.
	RenewalAge time.Duration
}

// GetStatus returns the present Status.
func (e *Engine) GetStatus() Status {
	status := Status{Peers: make(map[string]PeerStatus)}
	status.Unready = e.stage(func() error {
		status.DeviceCount, status.LoadedRoomCount = e.calls.CountMemberships(), len(e.rooms)
		for _, r := range e.rooms {
			status.CallCount += min(r.Roster.Len(), 1)
		}
		for p := range e.replication.ListPeers() {
			age := e.now.Sub(cmp.Or(p.ConfirmedAt, e.options.StartedAt))
			status.Peers[p.Name] = PeerStatus{SharedRoomCount: p.GetSharedRoomCount(), RenewalAge: age}
		}
		return e.requireReady()
	})
	return status
}
