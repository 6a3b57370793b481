package event

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strings"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// serverUserPrefix begins no ID that MapUserID returns, since that escapes "=".
const serverUserPrefix = "@=server:"

// FormatServerUserID returns the ID of the server user of serverName. That user has no login. In room version 4, its member
// event stands for all attendees of that server.
func FormatServerUserID(serverName string) string { return serverUserPrefix + serverName }

// IsServerUserID reports whether userID is a result of FormatServerUserID.
func IsServerUserID(userID string) bool { return strings.HasPrefix(userID, serverUserPrefix) }

// AttendeeHashSize is the most bytes that a result of HashAttendee takes as a varint. With one more, a lock would not fit a full call.
const AttendeeHashSize = 7

// HashAttendee returns the element of KeptAttendees.user_hashes for userID.
func HashAttendee(salt uint64, userID string) uint64 {
	input := binary.BigEndian.AppendUint64(append(make([]byte, 0, 320), "rollcall.v1 attendee"...), salt)
	digest := sha256.Sum256(append(input, userID...))
	return binary.BigEndian.Uint64(digest[:]) >> (64 - 7*AttendeeHashSize)
}

// ListsAttendees reports whether body is a lock that keeps attendees.
func ListsAttendees(body *pb.Event) bool { return len(body.GetJoinRules().GetKeptAttendees()) > 0 }

func validateKeptAttendees(rules *pb.JoinRules) error {
	for _, kept := range rules.KeptAttendees {
		if rules.JoinRule != pb.JoinRule_JOIN_RULE_INVITE {
			return errors.New("kept_attendees needs JOIN_RULE_INVITE")
		}
		if err := ValidateServerName(kept.ServerName); err != nil {
			return err
		}
	}
	return nil
}
