// Package event defines the signed event format and the identifiers derived from it. An Event is
// always well formed. Only Sign and Verify vouch for its signature; Decode is for bytes from the
// server's own store.
package event

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	// ErrMalformed marks an event that breaks a rule of the format.
	ErrMalformed = errors.New("malformed event")
	// ErrBadSignature marks an event that no key of its origin signed.
	ErrBadSignature = errors.New("bad event signature")
)

// Class separates the events that go through state resolution from those that do not.
type Class uint8

// The classes of events.
const (
	ClassControl Class = iota
	ClassCall
)

// Stream is a sequence of events of one room that one server numbered from 1. Incarnation is the run
// that began it.
type Stream struct {
	Origin      string
	Incarnation Incarnation
	Class       Class
}

// Event is a decoded, well-formed event. It is immutable, once it has its signature.
type Event struct {
	ID ID
	// RoomID is also set for the create event, whose body has none.
	RoomID string
	Stream Stream
	// MembershipID is set for ClassCall. That of a grant names no membership, and only a copy of the grant shares it.
	MembershipID MembershipID
	Body         *pb.Event
	Signed       *pb.SignedEvent
	// IsSignaturePending is set from Signer.StartSigning until Signer.Finish.
	IsSignaturePending bool
}

// KeyLookup returns the public keys of origin that have keyID, whether current or retired. There are several only if
// they come from different directories.
type KeyLookup func(origin string, keyID uint32) []ed25519.PublicKey

// ComputeKeyID returns the identifier of publicKey in events.
func ComputeKeyID(publicKey ed25519.PublicKey) uint32 { return binary.BigEndian.Uint32(publicKey) }

// Sign sets the key ID of body, takes ownership of it and signs it.
func Sign(body *pb.Event, key ed25519.PrivateKey) (*Event, error) {
	unsigned, err := encodeUnsigned(body, key)
	if err != nil {
		return nil, err
	}
	signed, err := Decode(unsigned)
	if err != nil {
		return nil, err
	}
	signed.Signed.Signature = ed25519.Sign(key, encodeStatement(signed.ID))
	return signed, nil
}

func encodeUnsigned(body *pb.Event, key ed25519.PrivateKey) (*pb.SignedEvent, error) {
	body.KeyId = ComputeKeyID(ed25519.PublicKey(key[ed25519.SeedSize:]))
	encoded, err := proto.Marshal(body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return &pb.SignedEvent{Body: encoded}, nil
}

// Verify decodes an untrusted event and checks its signature.
func Verify(signed *pb.SignedEvent, lookup KeyLookup) (*Event, error) {
	decoded, err := Decode(signed)
	if err != nil {
		return nil, err
	}
	if err := decoded.VerifySignature(lookup); err != nil {
		return nil, err
	}
	return decoded, nil
}

// VerifySignature checks that a key of the event's origin signed it.
func (e *Event) VerifySignature(lookup KeyLookup) error {
	keys := lookup(e.Stream.Origin, e.Body.KeyId)
	if len(keys) == 0 {
		return fmt.Errorf("%w: the directory has no key %08x of server %q", ErrBadSignature, e.Body.KeyId, e.Stream.Origin)
	}
	if !slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool {
		return VerifyStatement(key, encodeStatement(e.ID), e.Signed.GetSignature())
	}) {
		return fmt.Errorf("%w: event %s of server %q", ErrBadSignature, e.ID, e.Stream.Origin)
	}
	return nil
}

// Decode checks the format of signed, but not its signature.
func Decode(signed *pb.SignedEvent) (*Event, error) {
	if size := len(signed.GetBody()); size > limits.MaxEventSize {
		return nil, fmt.Errorf("%w: body has %d bytes, limit is %d", ErrMalformed, size, limits.MaxEventSize)
	}
	body := &pb.Event{}
	// Signed keeps the unknown fields. In Body they would only pad what a roster holds in memory.
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(signed.GetBody(), body); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return newEvent(signed, body)
}

// newEvent checks body, of which signed has the encoding.
func newEvent(signed *pb.SignedEvent, body *pb.Event) (*Event, error) {
	if err := validateBody(body); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if size := len(signed.GetBody()); size > MaxSmallEventSize && body.GetPowerLevels() == nil && body.GetCallRemoval() == nil && !ListsAttendees(body) {
		return nil, fmt.Errorf("%w: body has %d bytes, limit for its type is %d", ErrMalformed, size, MaxSmallEventSize)
	}
	decoded := &Event{
		ID:     sha256.Sum256(signed.GetBody()),
		RoomID: body.RoomId,
		Stream: Stream{Origin: body.Origin, Incarnation: Incarnation(body.Incarnation), Class: GetClass(body)},
		Body:   body,
		Signed: signed,
	}
	switch content := body.Content.(type) {
	case *pb.Event_Create:
		decoded.RoomID = FormatRoomID(decoded.ID, body.Origin)
	case *pb.Event_CallEntry:
		decoded.MembershipID = ComputeMembershipID(body.RoomId, body.Sender, content.CallEntry.DeviceId, content.CallEntry.PublicKey)
	case *pb.Event_CallGrant:
		decoded.MembershipID = ComputeMembershipID(body.RoomId, body.Sender, "", binary.BigEndian.AppendUint64(nil, uint64(content.CallGrant.StampUs)))
	case *pb.Event_CallLeave:
		decoded.MembershipID = ComputeMembershipID(body.RoomId, body.Sender, content.CallLeave.DeviceId, content.CallLeave.PublicKey)
	}
	return decoded, nil
}

// GetClass returns the class of the content of body.
func GetClass(body *pb.Event) Class {
	if body.GetCallEntry() != nil || body.GetCallLeave() != nil || body.GetCallGrant() != nil {
		return ClassCall
	}
	return ClassControl
}

func encodeStatement(id ID) []byte { return append([]byte("rollcall.v1 event"), id[:]...) }

// NewMemberBody returns the unsigned event by which sender gives userID a relation to a room.
func NewMemberBody(sender, userID string, membership pb.RoomMembership, reason string) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_Member{Member: &pb.RoomMember{UserId: userID, Membership: membership, Reason: reason}}}
}

// GetPublicForm returns Signed without what only servers exchange, and so is the same on each of them.
func (e *Event) GetPublicForm() *pb.SignedEvent {
	return &pb.SignedEvent{Body: e.Signed.Body, Signature: e.Signed.Signature}
}
