package auth

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rollcall/rollcall/internal/event"
)

func (a *Authenticator) verifyProviderToken(ctx context.Context, token *jwt.JSONWebToken) (Identity, error) {
	header := token.Headers[0]
	var lastKey any // findKey stops at the key that verifies the token.
	err := a.provider.findKey(ctx, func(key jose.JSONWebKey) bool {
		lastKey = key.Key
		return (header.KeyID == "" || header.KeyID == key.KeyID) &&
			(key.Algorithm == "" || key.Algorithm == header.Algorithm) &&
			token.Claims(key.Key) == nil
	})
	if err != nil {
		return Identity{}, err
	}
	settings := a.provider.settings
	claims, err := a.readClaims(token, settings.Issuer, settings.Audience)
	var name string
	if err = cmp.Or(err, claims.decodeClaim(settings.UserClaim, "a string", &name)); err != nil {
		return Identity{}, err
	}
	if name == "" {
		return Identity{}, refuseToken("the token has no %q claim with a string value", settings.UserClaim)
	}
	// Many providers let a user enter any address, so only a verified one identifies the user. Some providers
	// encode the boolean as a string.
	if settings.UserClaim == "email" && !slices.Contains([]string{`true`, `"true"`}, string(claims["email_verified"])) {
		return Identity{}, refuseToken(`the token's "email_verified" claim is not true`)
	}
	if err := cmp.Or(checkTokenType(header, claims), a.provider.waitForOwnerCheck(ctx)); err != nil {
		return Identity{}, err
	}
	return claims.newIdentity(event.MapNamespacedUserID(settings.Namespace, name, a.serverName), "name", "", lastKey)
}

// MonitorProvider fetches the OIDC provider's keys at once and then periodically, until ctx ends.
func (a *Authenticator) MonitorProvider(ctx context.Context) {
	if a.keyFile != "" {
		var saver sync.WaitGroup
		defer saver.Wait()
		saver.Go(func() { a.provider.saveKeys(ctx, a.keyFile) })
	}
	for a.provider != nil && ctx.Err() == nil {
		interval := monitorInterval
		select {
		case result := <-a.provider.startFetch(a.provider.cache.Load()):
			if result.Val.(*keyCache).failure != nil {
				interval = monitorRetryInterval
			}
		case <-ctx.Done():
		}
		_ = a.clock.Sleep(ctx, interval) // The loop's condition notices the end of ctx.
	}
}

// ProviderStatus is the outcome of the fetches of the OIDC provider's keys.
type ProviderStatus struct {
	// KeyCount is the number of keys in use. They are from the last fetch that succeeded.
	KeyCount int
	// Refusals names each signing key of that fetch that is not in use, and the cause.
	Refusals []string
	// Failure is from the last fetch. Before the first one it is nil, and the keys are those that were saved.
	Failure error
}

// GetProviderStatus returns the outcome of the latest fetches. It must not be called without an OIDC provider.
func (a *Authenticator) GetProviderStatus() ProviderStatus {
	cache := a.provider.cache.Load()
	return ProviderStatus{KeyCount: len(cache.keys), Refusals: cache.refusals, Failure: cache.failure}
}
