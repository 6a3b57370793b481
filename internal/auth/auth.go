// Package auth turns bearer tokens into identities. A user's token is a JWT that this server issued
// or that one of its OIDC providers did; the admin token is a separate secret. A token is checked once for
// each connection or API call, so its expiry ends nothing that is running. Suspended users and
// revoked devices are not known here.
package auth

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// MaxTokenSize is the size in bytes of the largest token.
	MaxTokenSize = 16 << 10

	// ExpiryLeeway is how long after its "exp" a token is still accepted. It is short because it
	// extends every token; a fast server clock only makes clients refresh earlier.
	ExpiryLeeway = time.Minute
	// NotBeforeLeeway is how long before its "nbf" a token is already accepted. It is long because
	// a slow server clock would otherwise refuse every fresh token.
	NotBeforeLeeway = 15 * time.Minute
)

// Identity is an authenticated user of this server.
type Identity struct {
	UserID string
	event.Profile
	// GuestRoomID is the only room that the token of a guest opens. It is empty for an account.
	GuestRoomID string
	// GuestSponsor is the same for all guests of one account's links, and does not reveal it. It is empty in a token of release 0.4.
	GuestSponsor string
	// ValidUntil is the token's expiry plus ExpiryLeeway.
	ValidUntil time.Time
	// key has verified the token. It is the token key, or a public key of the provider.
	key any
}

type identityKey struct{}

// WithIdentity returns a context that carries identity.
func WithIdentity(ctx context.Context, identity Identity) context.Context {
	return context.WithValue(ctx, identityKey{}, identity)
}

// GetIdentity returns the caller of a RoomService handler, and the zero Identity elsewhere.
func GetIdentity(ctx context.Context) Identity {
	identity, _ := ctx.Value(identityKey{}).(Identity)
	return identity
}

// Options configures an Authenticator. ServerName and Secrets are required.
type Options struct {
	ServerName string
	Secrets    *config.Secrets
	// Providers is the result of config.Config.ListProviders.
	Providers []config.OIDC
	// DataDirectory, unless it is empty, keeps the OIDC providers' keys through a restart. MonitorProviders saves them.
	DataDirectory string
	Clock         clock.Clock
	Logger        *slog.Logger
}

// Authenticator verifies tokens. It is safe for concurrent use, and its errors are *apierror.Error.
type Authenticator struct {
	serverName string
	clock      clock.Clock
	secrets    atomic.Pointer[config.Secrets]
	logger     *slog.Logger
	providers  []*provider
	// keyFile is empty if the providers' keys are not saved.
	keyFile string
	// unsaved has a value if owners or a provider's keys may have changed since saveKeys last read them.
	unsaved chan struct{}

	// savedOwners is from keyFile.
	savedOwners []*pb.AccountOwner
	// owners is set, and then ownersChecked is closed, when CheckAccountOwners first accepts the providers.
	owners        atomic.Pointer[[]*pb.AccountOwner]
	ownersChecked chan struct{}
}

// New returns an Authenticator. It starts no goroutine, and does not contact an OIDC provider
// before the first token that needs it, or MonitorProviders. It accepts no such token before CheckAccountOwners.
func New(options Options) *Authenticator {
	a := &Authenticator{
		serverName: options.ServerName, clock: cmp.Or[clock.Clock](options.Clock, clock.System{}), logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		unsaved: make(chan struct{}, 1), ownersChecked: make(chan struct{}),
	}
	for _, settings := range options.Providers {
		a.providers = append(a.providers, newProvider(settings, a.clock, a.logger, a.requestSave))
	}
	if len(a.providers) > 0 && options.DataDirectory != "" {
		a.keyFile = getKeyFile(options.DataDirectory)
		a.loadKeys()
	}
	a.SetSecrets(options.Secrets)
	return a
}

// SetSecrets replaces the token key and the admin token.
func (a *Authenticator) SetSecrets(secrets *config.Secrets) { a.secrets.Store(secrets) }

// AuthenticateUser verifies a user's token. It waits only when it needs the OIDC provider's keys.
func (a *Authenticator) AuthenticateUser(ctx context.Context, token string) (Identity, error) {
	if token == "" {
		return Identity{}, refuseToken("the token is missing")
	}
	if len(token) > MaxTokenSize {
		return Identity{}, apierror.New(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "the token is larger than %d bytes", MaxTokenSize)
	}
	parsed, err := jwt.ParseSigned(token, acceptedAlgorithms)
	if err != nil {
		return Identity{}, refuseToken("the token is not a JWT with a supported signature algorithm")
	}
	// The algorithm selects the keys, so a provider's public key is never used as an HMAC key.
	if jose.SignatureAlgorithm(parsed.Headers[0].Algorithm) == localAlgorithm {
		if a.isGuestToken(parsed) {
			return a.readGuestToken(parsed)
		}
		return a.verifyLocalToken(parsed)
	}
	if len(a.providers) == 0 {
		return Identity{}, refuseToken("%s did not issue the token, and has no OIDC provider", a.serverName)
	}
	return a.verifyProviderToken(ctx, parsed)
}

// HasKey reports whether the key that verified the token of identity is still in use. It never waits.
func (a *Authenticator) HasKey(identity Identity) bool {
	return reflect.DeepEqual(identity.key, a.secrets.Load().TokenKey) ||
		slices.ContainsFunc(a.providers, func(p *provider) bool {
			return slices.ContainsFunc(p.cache.Load().keys, func(key jose.JSONWebKey) bool { return reflect.DeepEqual(identity.key, key.Key) })
		})
}

var acceptedAlgorithms = []jose.SignatureAlgorithm{
	localAlgorithm, jose.EdDSA, ed25519Algorithm,
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512,
}

// claimSet holds a token's claims as raw JSON, so that a claim that the server does not use can have any type.
type claimSet map[string]json.RawMessage

// decodeClaim leaves target unchanged if the claim is absent or null.
func (c claimSet) decodeClaim(name, expectedType string, target any) error {
	value, isPresent := c[name]
	if !isPresent || string(value) == "null" {
		return nil
	}
	if err := json.Unmarshal(value, target); err != nil {
		return refuseToken("the token's %q claim is %.80s, expected %s", name, value, expectedType)
	}
	return nil
}

// newIdentity needs claims that readClaims has accepted. An empty nameClaim or kindClaim is not read.
func (c claimSet) newIdentity(userID, nameClaim, kindClaim string, key any) (Identity, error) {
	var expiry jwt.NumericDate
	var name, kindName string
	delete(c, "")
	_ = c.decodeClaim(nameClaim, "a string", &name) // Release 0.3 accepts a token with a name of any type.
	if err := cmp.Or(c.decodeClaim("exp", "a number", &expiry), c.decodeClaim(kindClaim, "a string", &kindName)); err != nil {
		return Identity{}, err
	}
	kind, err := event.ParseKind(kindName)
	if err != nil {
		return Identity{}, refuseToken("the token's %q claim: %v", kindClaim, err)
	}
	profile := event.Profile{Name: event.SanitizeName(name), Kind: kind}
	return Identity{UserID: userID, Profile: profile, ValidUntil: expiry.Time().Add(ExpiryLeeway), key: key}, nil
}

// readClaims returns the claims of a token whose signature is valid, after it has checked the issuer, the audience and the times.
func (a *Authenticator) readClaims(token *jwt.JSONWebToken, issuer, audience string) (claimSet, error) {
	var all claimSet
	if err := token.UnsafeClaimsWithoutVerification(&all); err != nil {
		return nil, refuseToken("the token's payload is not a JSON object with distinct keys")
	}
	var claims jwt.Claims
	err := cmp.Or(
		all.decodeClaim("iss", "a string", &claims.Issuer), all.decodeClaim("aud", "a string or an array of strings", &claims.Audience),
		all.decodeClaim("exp", "a number", &claims.Expiry), all.decodeClaim("nbf", "a number", &claims.NotBefore),
	)
	return all, cmp.Or(err, a.checkClaims(claims, issuer, audience))
}

func (a *Authenticator) checkClaims(claims jwt.Claims, issuer, audience string) error {
	now := a.clock.WallTime()
	switch {
	case claims.Issuer != issuer:
		return refuseToken("the token's issuer is %.200q, expected %q", claims.Issuer, issuer)
	case !claims.Audience.Contains(audience):
		return refuseToken("the token's audience does not include %q", audience)
	case claims.Expiry == nil:
		return refuseToken(`the token has no "exp" claim`)
	case now.Add(-ExpiryLeeway).After(claims.Expiry.Time()):
		return apierror.New(pb.ErrorCode_ERROR_CODE_TOKEN_EXPIRED, "the token expired at %s, and the server's time is %s", formatTime(claims.Expiry.Time()), formatTime(now))
	case claims.NotBefore != nil && now.Add(NotBeforeLeeway).Before(claims.NotBefore.Time()):
		return refuseToken("the token is not valid before %s, and the server's time is %s", formatTime(claims.NotBefore.Time()), formatTime(now))
	}
	return nil
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

func refuseToken(format string, arguments ...any) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, format, arguments...)
}
