package auth

import (
	"cmp"
	"fmt"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/event"
)

// localAlgorithm signs this server's own tokens. Only their issuer verifies them, so a MAC is enough.
const localAlgorithm = jose.HS256

// IssueToken returns a token for userID that is valid until expiresAt. secrets must be those of the user's server.
func IssueToken(secrets *config.Secrets, userID string, expiresAt time.Time) (string, error) {
	return IssueNamedToken(secrets, userID, event.Profile{}, expiresAt)
}

// IssueNamedToken is IssueToken with the claims "name" and "kind". It omits those that are zero in profile.
func IssueNamedToken(secrets *config.Secrets, userID string, profile event.Profile, expiresAt time.Time) (string, error) {
	if err := event.ValidateUserID(userID); err != nil {
		return "", err
	}
	if event.IsServerUserID(userID) || event.IsGuestUserID(userID) {
		return "", fmt.Errorf("user ID %s is reserved for the server or its guests", userID)
	}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: localAlgorithm, Key: secrets.TokenKey}, (&jose.SignerOptions{}).WithType("JWT"))
	if err != nil {
		return "", fmt.Errorf("issue token: %w", err)
	}
	serverName := event.GetServerName(userID)
	claims := jwt.Claims{Issuer: serverName, Audience: jwt.Audience{serverName}, Subject: userID, Expiry: jwt.NewNumericDate(expiresAt)}
	profileClaims := map[string]any{}
	if profile.Name != "" {
		profileClaims["name"] = profile.Name
	}
	if profile.Kind != 0 {
		profileClaims["kind"] = event.FormatKind(profile.Kind)
	}
	return jwt.Signed(signer).Claims(claims).Claims(profileClaims).Serialize()
}

func (a *Authenticator) verifyLocalToken(token *jwt.JSONWebToken) (Identity, error) {
	key := a.secrets.Load().TokenKey
	if token.Claims(key) != nil {
		return Identity{}, refuseToken("the token was not signed by %s", a.serverName)
	}
	claims, err := a.readClaims(token, a.serverName, a.serverName)
	var userID string
	if err = cmp.Or(err, claims.decodeClaim("sub", "a string", &userID)); err != nil {
		return Identity{}, err
	}
	if event.ValidateUserID(userID) != nil || event.IsServerUserID(userID) || event.IsGuestUserID(userID) || event.GetServerName(userID) != a.serverName {
		return Identity{}, refuseToken("the token's subject %.80q is not a user ID of %s", userID, a.serverName)
	}
	return claims.newIdentity(userID, "name", "kind", key)
}
