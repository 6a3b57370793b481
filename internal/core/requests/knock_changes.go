package requests

import (
	"crypto/sha256"

	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A removal also ends admissions, which only their users' servers store. Each follows a knock that the moderators' servers list, so a
// removal's repetition writes again after any change of the knocks. A write value has the time of a room's last change.

func computeKnockChangeDigest(roomID string) writeepoch.Digest {
	return sha256.Sum256([]byte("knock change " + roomID))
}

// storeKnockChange must precede the deletion of waiting, which may be nil.
func (q *GuestRequests) storeKnockChange(roomID string, waiting *waitingRoom) {
	if waiting == nil || !q.service.rooms.Recovery.HasReplayed() { // An earlier reading would fix the elapsed clock.
		return
	}
	if version, _ := waiting.GetVersion(); version != waiting.storedVersion {
		waiting.storedVersion = version
		q.service.rooms.Accounts.RaiseWriteValue(computeKnockChangeDigest(roomID), uint64(q.service.rooms.GetElapsedTime()))
	}
}

// hasKnockChangeSince reports whether a user may have been admitted to the room at since or later.
func (q *GuestRequests) hasKnockChangeSince(roomID string, since elapsed.Time) bool {
	q.storeKnockChange(roomID, q.waitingRooms[roomID])
	return elapsed.Time(q.service.rooms.Accounts.ReadWriteValue(computeKnockChangeDigest(roomID))) >= since
}

// admitDirectly is rooms.Admissions.AdmitDirectly, and counts as a change of the knocks.
func (q *GuestRequests) admitDirectly(r *rooms.Room, userID string, link *pb.GuestLinkRecord) bool {
	isAdmitted := r.Admissions.AdmitDirectly(userID, link)
	if isAdmitted {
		q.ensureWaitingRoom(r.ID).MarkOwnChange(userID)
	}
	return isAdmitted
}
