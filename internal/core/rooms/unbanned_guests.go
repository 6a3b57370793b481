package rooms

import (
	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant (P3): no unbanned guest is in a call beside a server of release 0.4, which would hide its entries.

// findRelease04Server returns the name of such a participant, or "".
func (a *Admissions) findRelease04Server() string {
	r := a.room
	for _, remote := range r.ListRemoteOrigins() {
		if version := remote.Peer.ProtocolVersion; remote.IsParticipant && version != nil && *version < unbannedGuestProtocolVersion && !r.IsRevoked(remote.Peer.Name) {
			return remote.Peer.Name
		}
	}
	return ""
}

// unbannedGuestProtocolVersion is the first protocol version whose servers show the entries of an unbanned guest.
const unbannedGuestProtocolVersion = 2

// checkUnbannedGuest refuses an unbanned guest while a server in the room would hide its entries.
func (a *Admissions) checkUnbannedGuest(userID string) error {
	if !a.room.Attendees.getAttendance().IsUnbannedGuest(userID) {
		return nil
	}
	if serverName := a.findRelease04Server(); serverName != "" {
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN,
			"guest %s was unbanned, but server %s in room %s runs release 0.4, which never shows such a guest: redeem the link again, or have that server upgraded", userID, serverName, a.room.ID)
	}
	return nil
}

// reviewReleases makes such a server agree once it has entered the room, or was rolled back. That ends the memberships of this server's unbanned guests.
func (a *Admissions) reviewReleases() {
	hadServer := a.hasRelease04Server
	if a.hasRelease04Server = a.findRelease04Server() != ""; a.hasRelease04Server && !hadServer {
		a.room.applyExclusions()
	}
	if a.hasRelease04Server {
		a.room.Stage.repeatRestoredSilences()
	}
}
