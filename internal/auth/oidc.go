package auth

import (
	"context"
	"slices"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rollcall/rollcall/internal/event"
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
	return Identity{UserID: event.MapUserID(name, a.serverName)}, nil
}
