package auth

import (
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestGuestKeyAndAccountKeyAreSeparate(t *testing.T) {
	const refused = pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	secrets, serverName, expiresAt := config.GenerateSecrets(), event.GetServerName(alice), time.Now().Add(time.Hour)
	a, guestID, roomID := New(Options{ServerName: serverName, Secrets: secrets}), event.GenerateGuestUserID(event.GenerateGuestLinkID(), serverName), event.FormatRoomID(event.ID{}, serverName)
	sign := func(key []byte, keyID, userID string, claims map[string]any) string {
		signer, err := jose.NewSigner(jose.SigningKey{Algorithm: localAlgorithm, Key: key}, (&jose.SignerOptions{}).WithHeader("kid", keyID))
		checkNoError(t, err)
		token, err := jwt.Signed(signer).Claims(jwt.Claims{Issuer: serverName, Audience: jwt.Audience{serverName}, Subject: userID, Expiry: jwt.NewNumericDate(expiresAt)}).Claims(claims).Serialize()
		checkNoError(t, err)
		return token
	}
	guestKey, room := deriveGuestKey(secrets.TokenKey), map[string]any{"room": roomID}
	checkToken(t, a, "an account under the guest key", sign(guestKey, guestKeyID, alice, room), refused)
	checkToken(t, a, "the same without the key ID", sign(guestKey, "", alice, room), refused)
	checkToken(t, a, "a guest without a room", sign(guestKey, guestKeyID, guestID, map[string]any{}), refused)
	checkToken(t, a, "a guest under the account key", sign(secrets.TokenKey, guestKeyID, guestID, room), refused)
	checkToken(t, a, "an account of the kind guest", sign(secrets.TokenKey, "", alice, map[string]any{"kind": "guest"}), refused)
	checkToken(t, a, "an account with the key ID of guests", sign(secrets.TokenKey, guestKeyID, alice, room), accepted)

	token, err := IssueGuestToken(secrets, roomID, guestID, alice, "Ada", expiresAt)
	checkNoError(t, err)
	identity := checkToken(t, a, "a guest", token, accepted)
	if identity.GuestRoomID != roomID || identity.Profile != (event.Profile{Name: "Ada", Kind: pb.MemberKind_MEMBER_KIND_GUEST}) || !a.HasKey(identity) {
		t.Errorf("the identity is %+v, expected the guest Ada in room %s", identity, roomID)
	}
	secret := ComputeLinkSecret(secrets, roomID, event.GetGuestLinkID(guestID))
	if _, isValid := VerifyLinkSecret(secrets, roomID+"x", secret); isValid {
		t.Error("a link's secret is valid for another room")
	}
	a.SetSecrets(config.GenerateSecrets())
	if checkToken(t, a, "a guest after a change of the token key", token, refused); a.HasKey(identity) {
		t.Error("the guest's key is in use after a change of the token key")
	}
}
