package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The keys of guests' tokens and of links derive one-way from the token key. So every node has them, and they sign no account's token.

const (
	guestKeyID = "guest"
	// linkTagSize is the bytes of a secret that follow the link's ID.
	linkTagSize = 18
	// sponsorTagSize is the bytes of Identity.GuestSponsor before its encoding.
	sponsorTagSize = 9
)

func computeMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

// The input has a space, so it is not that of any JWT's signature.
func deriveGuestKey(tokenKey []byte) []byte { return computeMAC(tokenKey, "rollcall.v1 guest token") }

// ComputeLinkSecret returns the secret of a guest link, which begins with linkID.
func ComputeLinkSecret(secrets *config.Secrets, roomID, linkID string) string {
	return linkID + base64.RawURLEncoding.EncodeToString(computeMAC(secrets.TokenKey, "rollcall.v1 guest link "+linkID+" "+roomID)[:linkTagSize])
}

// VerifyLinkSecret returns the link ID in secret, and whether that is a result of ComputeLinkSecret for the room.
func VerifyLinkSecret(secrets *config.Secrets, roomID, secret string) (linkID string, isValid bool) {
	linkID = secret[:min(len(secret), event.GuestLinkIDLength)]
	return linkID, hmac.Equal([]byte(secret), []byte(ComputeLinkSecret(secrets, roomID, linkID)))
}

// IssueGuestToken returns a token that opens roomID to the guest userID until expiresAt. sponsorID has created the guest's link.
func IssueGuestToken(secrets *config.Secrets, roomID, userID, sponsorID, name string, expiresAt time.Time) (string, error) {
	key := jose.JSONWebKey{Key: deriveGuestKey(secrets.TokenKey), KeyID: guestKeyID}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: localAlgorithm, Key: key}, (&jose.SignerOptions{}).WithType("JWT").WithHeader("kid", guestKeyID))
	if err != nil {
		return "", fmt.Errorf("issue guest token: %w", err)
	}
	serverName := event.GetServerName(userID)
	claims := jwt.Claims{Issuer: serverName, Audience: jwt.Audience{serverName}, Subject: userID, Expiry: jwt.NewNumericDate(expiresAt)}
	sponsor := base64.RawURLEncoding.EncodeToString(computeMAC(secrets.TokenKey, "rollcall.v1 guest sponsor "+sponsorID)[:sponsorTagSize])
	return jwt.Signed(signer).Claims(claims).Claims(map[string]any{"room": roomID, "name": name, "sponsor": sponsor}).Serialize()
}

// isGuestToken is false for an account's token with the same key ID, since a program may give its tokens any.
func (a *Authenticator) isGuestToken(token *jwt.JSONWebToken) bool {
	return token.Headers[0].KeyID == guestKeyID && token.Claims(deriveGuestKey(a.secrets.Load().TokenKey)) == nil
}

// readGuestToken needs a token for which isGuestToken holds.
func (a *Authenticator) readGuestToken(token *jwt.JSONWebToken) (Identity, error) {
	claims, err := a.readClaims(token, a.serverName, a.serverName)
	var userID, roomID, sponsor string
	if err = cmp.Or(err, claims.decodeClaim("sub", "a string", &userID), claims.decodeClaim("room", "a string", &roomID), claims.decodeClaim("sponsor", "a string", &sponsor)); err != nil {
		return Identity{}, err
	}
	if cmp.Or(event.ValidateUserID(userID), event.ValidateRoomID(roomID)) != nil || !event.IsGuestUserID(userID) || event.GetServerName(userID) != a.serverName {
		return Identity{}, refuseToken("the token's subject %.80q is not a guest of %s in one room", userID, a.serverName)
	}
	identity, err := claims.newIdentity(userID, "name", "", a.secrets.Load().TokenKey)
	identity.Kind, identity.GuestRoomID, identity.GuestSponsor = pb.MemberKind_MEMBER_KIND_GUEST, roomID, sponsor
	return identity, err
}
