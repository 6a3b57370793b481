package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"

	"github.com/rollcall/rollcall/internal/config"
)

// Scope is what an operator's token allows.
type Scope string

// The admin token has every scope.
const (
	ScopeAdmin   Scope = "admin"
	ScopeMetrics Scope = "metrics"
	ScopeEvents  Scope = "events"
	ScopeRoster  Scope = "roster"
)

// DeriveToken returns the token of scope. It is derived from the admin token, so the key file needs no entry for
// it.
func DeriveToken(secrets *config.Secrets, scope Scope) string {
	if scope == ScopeAdmin {
		return secrets.AdminToken
	}
	mac := hmac.New(sha256.New, []byte(secrets.AdminToken))
	mac.Write([]byte("rollcall.v1 scoped token " + scope))
	return string(scope) + "-" + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// AuthenticateAdmin accepts the admin token and the token of scope, in constant time. It returns the scope that token has.
func (a *Authenticator) AuthenticateAdmin(token string, scope Scope) (Scope, error) {
	secrets, actual := a.secrets.Load(), sha256.Sum256([]byte(token))
	for _, candidate := range []Scope{ScopeAdmin, scope} {
		expected := sha256.Sum256([]byte(DeriveToken(secrets, candidate)))
		if subtle.ConstantTimeCompare(actual[:], expected[:]) == 1 && secrets.AdminToken != "" {
			return candidate, nil
		}
	}
	if scope == ScopeAdmin {
		return "", refuseToken("this call needs the server's admin token")
	}
	return "", refuseToken("this call needs the server's %s token or its admin token", scope)
}
