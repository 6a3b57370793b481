package wire

import (
	"crypto/sha256"
	"encoding/binary"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// HashRosterEntry returns a member's term of a sum in pb.RosterDigests. It covers all that can change during a membership.
func HashRosterEntry(salt uint64, entry *pb.RoomEntry) uint64 {
	content, flags := entry.Content, byte(entry.StageRole)<<3
	if content.HandRaisedAtUs != 0 {
		flags |= 4
	}
	if content.IsSender {
		flags |= 1
	}
	if entry.IsUnconfirmed {
		flags |= 2
	}
	input := append(binary.BigEndian.AppendUint64(make([]byte, 0, 128), salt), entry.MembershipId...)
	input = append(binary.AppendUvarint(input, content.Revision), flags)
	hash := sha256.Sum256(append(input, content.ApplicationData...))
	return binary.BigEndian.Uint64(hash[:])
}
