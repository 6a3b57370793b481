package event

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/rollcall/rollcall/internal/limits"
)

// ID is the SHA-256 of an event's body.
type ID [sha256.Size]byte

func (id ID) String() string { return "$" + base64.RawURLEncoding.EncodeToString(id[:]) }

// Compare orders IDs by their bytes.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// GetPrefix returns the first 8 bytes, big-endian.
func (id ID) GetPrefix() uint64 { return binary.BigEndian.Uint64(id[:]) }

// Incarnation identifies one run of a server.
type Incarnation [16]byte

// MembershipID identifies one stay of one device in one call.
type MembershipID [sha256.Size]byte

func (id MembershipID) String() string { return hex.EncodeToString(id[:]) }

// Compare orders membership IDs by their bytes.
func (id MembershipID) Compare(other MembershipID) int { return bytes.Compare(id[:], other[:]) }

// GetPrefix returns the short form that addresses a membership between servers.
func (id MembershipID) GetPrefix() uint64 { return binary.BigEndian.Uint64(id[:]) }

// ComputeMembershipID hashes a label and then each input, preceded by its length as 2 big-endian
// bytes. Because the owner is an input, nobody can claim another user's membership.
func ComputeMembershipID(roomID, userID, deviceID string, publicKey []byte) MembershipID {
	input := append(make([]byte, 0, 512), "rollcall.v1 membership id"...)
	for _, field := range [...]string{roomID, userID, deviceID} {
		input = append(binary.BigEndian.AppendUint16(input, uint16(len(field))), field...)
	}
	input = append(binary.BigEndian.AppendUint16(input, uint16(len(publicKey))), publicKey...)
	return sha256.Sum256(input)
}

// EncodeIdentityStatement returns the bytes that a device's identity key signs.
func EncodeIdentityStatement(id MembershipID) []byte {
	return append([]byte("rollcall.v1 membership"), id[:]...)
}

// FormatRoomID returns the ID of the room that origin made with the create event createID.
func FormatRoomID(createID ID, origin string) string {
	return "!" + base64.RawURLEncoding.EncodeToString(createID[:]) + ":" + origin
}

// GetServerName returns the server part of a valid user ID or room ID.
func GetServerName(id string) string {
	_, serverName, _ := strings.Cut(id, ":")
	return serverName
}

// ValidateServerName accepts lower-case ASCII letters, digits, "." and "-".
func ValidateServerName(name string) error {
	isForbidden := func(r rune) bool { return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '.' && r != '-' }
	if name == "" || len(name) > limits.MaxServerNameSize || strings.ContainsFunc(name, isForbidden) {
		return fmt.Errorf(`server name %.80q must be 1 to %d characters of a-z, 0-9, "." and "-"`, name, limits.MaxServerNameSize)
	}
	return nil
}

// ValidateUserID accepts "@user:server", where user is printable and has no space or colon.
func ValidateUserID(id string) error {
	localpart, serverName, hasServer := strings.Cut(id, ":")
	if !hasServer || len(localpart) < 2 || localpart[0] != '@' || !isPrintableWord(localpart) || len(id) > limits.MaxUserIDSize {
		return fmt.Errorf("user ID %.80q must have the form @user:server, without spaces, in at most %d bytes", id, limits.MaxUserIDSize)
	}
	return ValidateServerName(serverName)
}

// ValidateDeviceID accepts printable text without spaces.
func ValidateDeviceID(id string) error {
	if id == "" || len(id) > limits.MaxDeviceIDSize || !isPrintableWord(id) {
		return fmt.Errorf("device ID %.80q must be 1 to %d bytes of printable text without spaces", id, limits.MaxDeviceIDSize)
	}
	return nil
}

// ValidateRoomID accepts what FormatRoomID returns.
func ValidateRoomID(id string) error {
	opaque, serverName, _ := strings.Cut(id, ":")
	encoded, hasSigil := strings.CutPrefix(opaque, "!")
	decoded, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if !hasSigil || err != nil || len(decoded) != len(ID{}) || len(encoded) != base64.RawURLEncoding.EncodedLen(len(ID{})) {
		return fmt.Errorf("room ID %.80q must have the form !hash:server, with a hash of 43 base64url characters", id)
	}
	return ValidateServerName(serverName)
}

func isPrintableWord(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
}
