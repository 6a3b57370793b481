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

// selectProvider returns the provider that token names. Only its keys can verify the token.
func (a *Authenticator) selectProvider(token *jwt.JSONWebToken) (*provider, error) {
	if len(a.providers) == 1 {
		return a.providers[0], nil
	}
	var claims claimSet
	var issuer string
	if token.UnsafeClaimsWithoutVerification(&claims) == nil && claims.decodeClaim("iss", "a string", &issuer) == nil {
		if index := slices.IndexFunc(a.providers, func(p *provider) bool { return p.settings.Issuer == issuer }); index >= 0 {
			return a.providers[index], nil
		}
	}
	return nil, refuseToken("the token's issuer is %.200q, which is none of the %d OIDC providers of %s", issuer, len(a.providers), a.serverName)
}

func (a *Authenticator) verifyProviderToken(ctx context.Context, token *jwt.JSONWebToken) (Identity, error) {
	p, err := a.selectProvider(token)
	if err != nil {
		return Identity{}, err
	}
	header := token.Headers[0]
	var lastKey any // findKey stops at the key that verifies the token.
	err = p.findKey(ctx, func(key jose.JSONWebKey) bool {
		lastKey = key.Key
		return (header.KeyID == "" || header.KeyID == key.KeyID) && isSignedBy(token, key)
	})
	if err != nil {
		return Identity{}, err
	}
	settings := p.settings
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
	if err := cmp.Or(checkTokenType(header, claims), a.waitForOwnerCheck(ctx)); err != nil {
		return Identity{}, err
	}
	return claims.newIdentity(event.MapNamespacedUserID(settings.Namespace, name, a.serverName), cmp.Or(settings.NameClaim, "name"), settings.KindClaim, lastKey)
}

// MonitorProviders fetches each OIDC provider's keys at once and then periodically, until ctx ends.
func (a *Authenticator) MonitorProviders(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if a.keyFile != "" {
		tasks.Go(func() { a.saveKeys(ctx) })
	}
	for _, p := range a.providers {
		tasks.Go(func() { p.monitorKeys(ctx) })
	}
}

func (p *provider) monitorKeys(ctx context.Context) {
	for ctx.Err() == nil {
		interval := monitorInterval
		select {
		case result := <-p.startFetch(p.cache.Load()):
			if result.Val.(*keyCache).failure != nil {
				interval = monitorRetryInterval
			}
		case <-ctx.Done():
		}
		_ = p.clock.Sleep(ctx, interval) // The loop's condition notices the end of ctx.
	}
}

// ProviderStatus is the outcome of the fetches of one OIDC provider's keys.
type ProviderStatus struct {
	// Table is that of config.OIDC.
	Table string
	// KeyCount is the number of keys in use. They are from the last fetch that succeeded.
	KeyCount int
	// Refusals names each signing key of that fetch that is not in use, and the cause.
	Refusals []string
	// Failure is from the last fetch. Before the first one it is nil, and the keys are those that were saved.
	Failure error
}

// ListProviderStatuses returns the outcome of the latest fetches, in the order of Options.Providers.
func (a *Authenticator) ListProviderStatuses() (statuses []ProviderStatus) {
	for _, p := range a.providers {
		cache := p.cache.Load()
		statuses = append(statuses, ProviderStatus{Table: p.settings.Table, KeyCount: len(cache.keys), Refusals: cache.refusals, Failure: cache.failure})
	}
	return statuses
}
