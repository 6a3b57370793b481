package event

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"strings"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// guestPrefix begins no ID that MapUserID returns, since that escapes "=". A link's ID and a random part follow it.
	guestPrefix = "@=guest-"
	// GuestLinkIDLength and guestRandomLength count characters of 5 bits.
	GuestLinkIDLength = 8
	guestRandomLength = 16
)

// GenerateGuestLinkID returns a random ID, which is no secret.
func GenerateGuestLinkID() string { return strings.ToLower(rand.Text()[:GuestLinkIDLength]) }

// GenerateGuestUserID returns the ID of a new guest of a link of serverName.
func GenerateGuestUserID(linkID, serverName string) string {
	return guestPrefix + linkID + strings.ToLower(rand.Text()[:guestRandomLength]) + ":" + serverName
}

// IsGuestUserID reports whether userID is reserved for the guests of links.
func IsGuestUserID(userID string) bool { return strings.HasPrefix(userID, guestPrefix) }

// GetGuestLinkID returns the link in a result of GenerateGuestUserID, or "".
func GetGuestLinkID(userID string) string {
	if rest, isGuest := strings.CutPrefix(userID, guestPrefix); isGuest && len(rest) > GuestLinkIDLength {
		return rest[:GuestLinkIDLength]
	}
	return ""
}

// NewAdmission returns the admission of userID to a room. lockID is nil in a public room, and key is then unused: a server could
// enter such a room under any other user ID, so a signature would prove nothing.
func NewAdmission(roomID, userID, moderatorID string, isAutomatic bool, lockID *uint64, key ed25519.PrivateKey) *pb.Admission {
	admission := &pb.Admission{ModeratorId: moderatorID, IsAutomatic: isAutomatic, LockId: lockID}
	if lockID != nil {
		admission.KeyId = ComputeKeyID(ed25519.PublicKey(key[ed25519.SeedSize:]))
		admission.Signature = ed25519.Sign(key, encodeAdmission(roomID, userID, admission))
	}
	return admission
}

// VerifyAdmission reports whether one of keys has signed admission for userID and the room.
func VerifyAdmission(roomID, userID string, admission *pb.Admission, keys []ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool {
		return VerifyStatement(key, encodeAdmission(roomID, userID, admission), admission.Signature)
	})
}

func encodeAdmission(roomID, userID string, admission *pb.Admission) []byte {
	statement := binary.BigEndian.AppendUint64([]byte("rollcall.v1 admission"), admission.GetLockId())
	for _, field := range []string{roomID, userID, admission.ModeratorId} {
		statement = append(binary.AppendUvarint(statement, uint64(len(field))), field...)
	}
	if admission.IsAutomatic {
		return append(statement, 1)
	}
	return append(statement, 0)
}
