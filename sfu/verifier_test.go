package sfu

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/sfuticket"
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func TestVerifierAcceptsOnlyTheCurrentKeyOfAnUnrevokedServer(t *testing.T) {
	_, authority, _ := ed25519.GenerateKey(nil)
	oldPublicKey, oldKey, _ := ed25519.GenerateKey(nil)
	newPublicKey, newKey, _ := ed25519.GenerateKey(nil)
	first := requireValue(directory.Create(authority, directory.Server{Name: "north.test", Address: "north.test:8448", CurrentKey: oldPublicKey}))
	rotated := requireValue(first.RotateKey(authority, "north.test", newPublicKey))
	revoked := requireValue(rotated.RevokeServer(authority, "north.test"))
	for name, test := range map[string]struct {
		directory *directory.Directory
		key       ed25519.PrivateKey
		userID    string
		isValid   bool
	}{
		"current key":     {first, oldKey, "@anna:north.test", true},
		"future key":      {first, newKey, "@anna:north.test", false},
		"retired key":     {rotated, oldKey, "@anna:north.test", false},
		"rotated key":     {rotated, newKey, "@anna:north.test", true},
		"revoked server":  {revoked, newKey, "@anna:north.test", false},
		"unlisted server": {first, oldKey, "@anna:south.test", false},
	} {
		signed := requireValue(sfuticket.Sign(Ticket{RoomID: "!" + strings.Repeat("A", 43) + ":north.test", UserID: test.userID, Audience: "https://sfu.test"}, test.key, time.Now()))
		ticket, err := requireValue(NewVerifier(test.directory.EncodeFile(), "https://SFU.test/")).VerifyTicket(signed, time.Now())
		if errors.Is(err, ErrInvalidTicket) == test.isValid || test.isValid && ticket.UserID != test.userID {
			t.Errorf("%s: the ticket is %+v with the error %v, expected valid: %t", name, ticket, err, test.isValid)
		}
	}
}
