// Package sfuticket is the format of the tickets with which a member of a call authenticates to an SFU.
//
// A ticket is a JWT with the algorithm EdDSA and the type "rollcall-sfu+jwt", signed with the current key of the member's home
// server. Its signed text begins with "eyJ", and every other statement under that key with "rollcall" or a prefix of TLS or
// X.509, so no signature is valid as both.
package sfuticket

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/rollcall/rollcall/internal/event"
)

const (
	// Type is the header "typ".
	Type = "rollcall-sfu+jwt"
	// Lifetime is the time from a ticket's issue to its expiry.
	Lifetime = time.Minute
	// MaxSize bounds an encoded ticket.
	MaxSize = 8 << 10
	// maxClockLead is how far the issuer's clock may be ahead of the verifier's.
	maxClockLead = time.Minute
)

var (
	// ErrInvalid marks every ticket that Verify refuses.
	ErrInvalid = errors.New("invalid SFU ticket")
	// ErrExpired marks one that is also authentic.
	ErrExpired = errors.New("it has expired")
)

// Ticket is a home server's statement that one of its users had a membership in a call.
type Ticket struct {
	RoomID           string
	MembershipID     event.MembershipID
	UserID, DeviceID string
	// Name may be empty. Kind is "person", "guest", "recorder", "captioner" or a value of a later release.
	Name, Kind string
	// MaySend is the right to send when the ticket was issued.
	MaySend bool
	// Audience is a result of NormalizeURL.
	Audience  string
	ExpiresAt time.Time
}

type claims struct {
	jwt.RegisteredClaims
	Room       string `json:"room"`
	Membership string `json:"membership"`
	Device     string `json:"device"`
	Name       string `json:"name,omitempty"`
	Kind       string `json:"kind"`
	MaySend    bool   `json:"may_send"`
}

// Sign encodes ticket as issued at now. It ignores ticket.ExpiresAt.
func Sign(ticket Ticket, key ed25519.PrivateKey, now time.Time) (string, error) {
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims{
		RegisteredClaims: jwt.RegisteredClaims{
			Issuer: event.GetServerName(ticket.UserID), Subject: ticket.UserID, Audience: jwt.ClaimStrings{ticket.Audience},
			IssuedAt: jwt.NewNumericDate(now), ExpiresAt: jwt.NewNumericDate(now.Add(Lifetime)),
		},
		Room: ticket.RoomID, Membership: ticket.MembershipID.String(), Device: ticket.DeviceID,
		Name: ticket.Name, Kind: ticket.Kind, MaySend: ticket.MaySend,
	})
	token.Header["typ"] = Type
	return token.SignedString(key)
}

// Verify accepts a ticket for audience that has not expired at now. findKey returns the current key of an unrevoked server.
func Verify(text, audience string, findKey func(serverName string) (ed25519.PublicKey, error), now time.Time) (Ticket, error) {
	ticket, err := verifyClaims(text, audience, findKey, now)
	if err != nil {
		return Ticket{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return ticket, nil
}

func verifyClaims(text, audience string, findKey func(serverName string) (ed25519.PublicKey, error), now time.Time) (Ticket, error) {
	if len(text) > MaxSize {
		return Ticket{}, fmt.Errorf("it has %d bytes, limit is %d", len(text), MaxSize)
	}
	var content claims
	token, err := jwt.ParseWithClaims(text, &content, func(*jwt.Token) (any, error) { return findKey(content.Issuer) },
		jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation())
	if errors.Is(err, jwt.ErrEd25519Verification) {
		return Ticket{}, fmt.Errorf("it is not signed with the current key of server %q", content.Issuer)
	}
	if err != nil {
		return Ticket{}, err
	}
	membershipID, err := ParseMembershipID(content.Membership)
	if err = errors.Join(err, event.ValidateRoomID(content.Room), event.ValidateUserID(content.Subject)); err != nil {
		return Ticket{}, err
	}
	switch {
	case token.Header["typ"] != Type:
		err = fmt.Errorf("its header typ is not %q", Type)
	case event.GetServerName(content.Subject) != content.Issuer:
		err = fmt.Errorf("server %q is not the home server of %q", content.Issuer, content.Subject)
	case len(content.Audience) != 1 || content.Audience[0] != audience:
		err = fmt.Errorf("its audience is %.256q, expected %q", []string(content.Audience), audience)
	case content.ExpiresAt == nil:
		err = errors.New("it has no expiry")
	case !now.Before(content.ExpiresAt.Time):
		err = fmt.Errorf("%w, %v ago; if it is new, compare this clock with that of server %s", ErrExpired, now.Sub(content.ExpiresAt.Time).Round(time.Second), content.Issuer)
	case content.ExpiresAt.Sub(now) > Lifetime+maxClockLead:
		err = fmt.Errorf("it expires in %v, expected %v; compare this clock with that of server %s", content.ExpiresAt.Sub(now).Round(time.Second), Lifetime, content.Issuer)
	}
	if err != nil {
		return Ticket{}, err
	}
	return Ticket{
		RoomID: content.Room, MembershipID: membershipID, UserID: content.Subject, DeviceID: content.Device,
		Name: event.SanitizeName(content.Name), Kind: content.Kind, MaySend: content.MaySend, Audience: audience, ExpiresAt: content.ExpiresAt.Time,
	}, nil
}

// ParseMembershipID reverses MembershipID.String.
func ParseMembershipID(text string) (id event.MembershipID, err error) {
	decoded, _ := hex.DecodeString(text) // The comparison detects every failure.
	if copy(id[:], decoded); id.String() != text {
		return event.MembershipID{}, fmt.Errorf("membership ID %.80q is not %d lowercase hexadecimal digits", text, 2*len(id))
	}
	return id, nil
}
