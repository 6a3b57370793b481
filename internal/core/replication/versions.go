package replication

import (
	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant: no peer is sent an event of a room whose version it lacks. It would close the link, and so stop the rooms that it
// does support. The room is withheld from it: it may read nothing, and its messages about the room are ignored.

// SetVersion records the room's version.
func (r *Room) SetVersion(roomVersion uint32) { r.version = roomVersion }

// IsWithheldFrom reports whether the latest link with p was to a release that lacks the room's version.
func (r *Room) IsWithheldFrom(p *Peer) bool {
	return r.version >= event.RoomVersion4 && p.ProtocolVersion != nil && *p.ProtocolVersion == 0
}

// NewVersionRefusal returns the answer to a summary from p, for which IsWithheldFrom holds. enteringUserID is that of the summary.
func (r *Room) NewVersionRefusal(p *Peer, enteringUserID string) *pb.ReplicationMessage {
	refusal := apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "room %s has version %d, which server %s does not support; its operator must upgrade it", r.ID, r.version, p.Name)
	return &pb.ReplicationMessage{RoomId: r.ID, RefusedUserId: enteringUserID, Body: &pb.ReplicationMessage_Refusal{Refusal: apierror.Encode(refusal)}}
}
