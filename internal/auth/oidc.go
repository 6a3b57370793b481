package auth

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rollcall/rollcall/internal/limits"
)

func (a *Authenticator) verifyProviderToken(ctx context.Context, token *jwt.JSONWebToken) (Identity, error) {
	var claims jwt.Claims
	var allClaims map[string]any
	header := token.Headers[0]
	err := a.provider.findKey(ctx, func(key jose.JSONWebKey) bool {
		return (header.KeyID == "" || header.KeyID == key.KeyID) &&
			(key.Algorithm == "" || key.Algorithm == header.Algorithm) &&
			token.Claims(key.Key, &claims, &allClaims) == nil
	})
	if err != nil {
		return Identity{}, err
	}
	settings := a.provider.settings
	if err := a.checkClaims(claims, settings.Issuer, settings.Audience); err != nil {
		return Identity{}, err
	}
	name, _ := allClaims[settings.UserClaim].(string)
	if name == "" {
		return Identity{}, refuseToken("the token has no %q claim with a string value", settings.UserClaim)
	}
	// At many providers anyone can enter any address. Some encode the boolean as a string.
	if settings.UserClaim == "email" && !slices.Contains([]any{true, "true"}, allClaims["email_verified"]) {
		return Identity{}, refuseToken(`the token's "email_verified" claim is not true`)
	}
	return Identity{UserID: MapUserID(name, a.serverName)}, nil
}

// MapUserID returns the user ID for a non-empty value of the user claim. Distinct values give
// distinct IDs: a byte that is not visible ASCII, and each ":" and "=", becomes "=" and two
// hexadecimal digits. If the ID would be too long, the user part is "==" and 192 bits of the value's
// SHA-256, which no escaped value can equal.
func MapUserID(claim, serverName string) string {
	var user strings.Builder
	for _, b := range []byte(claim) {
		if b <= ' ' || b > '~' || b == ':' || b == '=' {
			fmt.Fprintf(&user, "=%02x", b)
		} else {
			user.WriteByte(b)
		}
	}
	if userID := "@" + user.String() + ":" + serverName; len(userID) <= limits.MaxUserIDSize {
		return userID
	}
	digest := sha256.Sum256([]byte(claim))
	return "@==" + hex.EncodeToString(digest[:24]) + ":" + serverName
}
