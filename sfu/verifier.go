// Package sfu lets an SFU admit the members of Rollcall's calls, and evict those who leave. docs/api.md has the protocol.
//
// A Verifier checks tickets with the federation's directory alone. A Monitor also follows the rosters of one server.
package sfu

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/sfuticket"
)

// Ticket is a home server's statement that one of its users had a membership in a call within the last minute.
type Ticket = sfuticket.Ticket

// MembershipID identifies one stay of one device in one call. Every member knows every ID, so an ID alone proves nothing.
type MembershipID = event.MembershipID

var (
	// ErrInvalidTicket marks every ticket that a Verifier refuses.
	ErrInvalidTicket = sfuticket.ErrInvalid
	// ErrExpiredTicket marks one that is also authentic.
	ErrExpiredTicket = sfuticket.ErrExpired
)

// ParseMembershipID reverses MembershipID.String.
func ParseMembershipID(text string) (MembershipID, error) { return sfuticket.ParseMembershipID(text) }

// Verifier checks tickets against one version of the directory. It is safe for concurrent use.
type Verifier struct {
	directory *directory.Directory
	audience  string
}

// NewVerifier returns the Verifier of the SFU at sfuURL. directoryFile is the content of a signed directory from a source that the
// caller trusts. Replace the Verifier when the directory changes, or it accepts retired keys and revoked servers.
func NewVerifier(directoryFile []byte, sfuURL string) (*Verifier, error) {
	audience, err := sfuticket.NormalizeURL(sfuURL)
	if err != nil {
		return nil, fmt.Errorf("sfuURL: %w", err)
	}
	parsed, err := directory.ParseSelfSigned(directoryFile)
	if err != nil {
		return nil, fmt.Errorf("directoryFile: %w", err)
	}
	return &Verifier{parsed, audience}, nil
}

// VerifyTicket accepts a ticket for this SFU that has not expired at now, and that the user's unrevoked home server has signed with
// its current key. It admits its bearer to Ticket.RoomID only.
func (v *Verifier) VerifyTicket(text string, now time.Time) (Ticket, error) {
	return sfuticket.Verify(text, v.audience, func(serverName string) (ed25519.PublicKey, error) {
		server, err := v.directory.GetActiveServer(serverName)
		return server.CurrentKey, err
	}, now)
}
