package auth

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	accepted        = pb.ErrorCode_ERROR_CODE_UNSPECIFIED
	unauthenticated = pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	expired         = pb.ErrorCode_ERROR_CODE_TOKEN_EXPIRED
	unavailable     = pb.ErrorCode_ERROR_CODE_UNAVAILABLE

	alice = "@alice:a.example"
)

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkToken(t *testing.T, a *Authenticator, name, token string, expected pb.ErrorCode) Identity {
	t.Helper()
	identity, err := a.AuthenticateUser(t.Context(), token)
	code := accepted
	if err != nil {
		code = apierror.Encode(err).GetCode()
	}
	if code != expected || (identity.UserID != "") != (expected == accepted) {
		t.Errorf("%s: %+v, %v (%v), expected %v", name, identity, err, code, expected)
	}
	return identity
}

func issueToken(t testing.TB, secrets *config.Secrets, userID string, lifetime time.Duration) string {
	token, err := IssueToken(secrets, userID, time.Now().Add(lifetime))
	checkNoError(t, err)
	return token
}

func TestLocalTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secrets := config.GenerateSecrets()
		a := New(Options{ServerName: "a.example", Secrets: secrets})
		token := issueToken(t, secrets, alice, time.Hour)
		if identity := checkToken(t, a, "valid", token, accepted); identity.UserID != alice {
			t.Errorf("user ID = %q", identity.UserID)
		}
		checkToken(t, a, "just within the leeway", issueToken(t, secrets, alice, -ExpiryLeeway), accepted)
		checkToken(t, a, "just past the leeway", issueToken(t, secrets, alice, -ExpiryLeeway-time.Second), expired)
		checkToken(t, a, "another key", issueToken(t, config.GenerateSecrets(), alice, -time.Hour), unauthenticated)
		checkToken(t, a, "another server", issueToken(t, secrets, "@alice:b.example", time.Hour), unauthenticated)
		checkToken(t, a, "alg none", "eyJhbGciOiJub25lIn0."+strings.Split(token, ".")[1]+".", unauthenticated)
		checkToken(t, a, "at the size limit", strings.Repeat("a", MaxTokenSize), unauthenticated)
		checkToken(t, a, "past the size limit", strings.Repeat("a", MaxTokenSize+1), pb.ErrorCode_ERROR_CODE_TOO_LARGE)

		signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: secrets.TokenKey}, nil)
		checkNoError(t, err)
		for _, c := range []struct {
			name     string
			claims   map[string]any
			expected pb.ErrorCode
		}{
			{"nbf within the leeway", map[string]any{"nbf": time.Now().Add(NotBeforeLeeway).Unix()}, accepted},
			{"nbf past the leeway", map[string]any{"nbf": time.Now().Add(NotBeforeLeeway).Unix() + 1}, unauthenticated},
			{"no exp", map[string]any{"exp": nil}, unauthenticated},
			{"another server's user", map[string]any{"sub": "@alice:b.example"}, unauthenticated},
		} {
			base := map[string]any{"iss": "a.example", "aud": "a.example", "sub": alice, "exp": time.Now().Add(time.Hour).Unix()}
			token, err := jwt.Signed(signer).Claims(base).Claims(c.claims).Serialize()
			checkNoError(t, err)
			checkToken(t, a, c.name, token, c.expected)
		}

		a.SetSecrets(config.GenerateSecrets())
		checkToken(t, a, "after the key changed", token, unauthenticated)
	})
}

func TestAdminToken(t *testing.T) {
	secrets := config.GenerateSecrets()
	a := New(Options{ServerName: "a.example", Secrets: secrets})
	scopes := []Scope{ScopeAdmin, ScopeMetrics, ScopeRoster}
	for _, required := range scopes {
		for _, held := range scopes {
			if actual, err := a.AuthenticateAdmin(DeriveToken(secrets, held), required); (actual == held) != (held == required || held == ScopeAdmin) {
				t.Errorf("the %s token for the scope %s returned %q and %v", held, required, actual, err)
			}
		}
		foreign := DeriveToken(config.GenerateSecrets(), required)
		for _, token := range []string{"", secrets.AdminToken[1:], secrets.AdminToken + "A", foreign, issueToken(t, secrets, alice, time.Hour)} {
			if _, err := a.AuthenticateAdmin(token, required); err == nil {
				t.Errorf("accepted %q for the scope %s", token, required)
			}
		}
		if _, err := New(Options{Secrets: &config.Secrets{}}).AuthenticateAdmin(DeriveToken(&config.Secrets{}, required), required); err == nil {
			t.Errorf("accepted the %s token of an empty admin token", required)
		}
	}
}

func TestMapUserIDIsValidAndCollisionFree(t *testing.T) {
	// The pieces are escapes and what they stand for, which a careless mapping would confuse.
	pieces := rapid.SampledFrom([]string{"a", "A", ":", "=", "=3a", "3a", "=3d", "a=/", "a/", " ", "é", "e\u0301", "\xff", strings.Repeat("x", 50)})
	claims := map[string]string{}
	rapid.Check(t, func(t *rapid.T) {
		serverName := rapid.SampledFrom([]string{"a.example", strings.Repeat("a", limits.MaxServerNameSize)}).Draw(t, "server name")
		for _, parts := range rapid.SliceOfN(rapid.SliceOfN(pieces, 1, 6), 50, 50).Draw(t, "claims") {
			claim := strings.Join(parts, "")
			namespace := rapid.SampledFrom([]string{"", "a", "3a"}).Draw(t, "namespace")
			if namespace == "" && strings.Contains(claim, "a\xff") {
				continue // JSON cannot carry it.
			}
			userID := event.MapNamespacedUserID(namespace, claim, serverName)
			if loginIDs, _ := event.ListLoginIDs(userID); utf8.ValidString(claim) && !slices.Equal(loginIDs, []string{userID}) {
				t.Fatalf("%q also names %q", userID, loginIDs)
			}
			claim = namespace + " " + claim
			if err := event.ValidateUserID(userID); err != nil || event.GetServerName(userID) != serverName {
				t.Fatalf("%q gives %q: %v", claim, userID, err)
			}
			if other, ok := claims[userID]; ok && other != claim {
				t.Fatalf("%q and %q both give %q", claim, other, userID)
			}
			claims[userID] = claim
		}
	})
}

func FuzzAuthenticateUser(f *testing.F) {
	secrets := &config.Secrets{TokenKey: make([]byte, 32)}
	a := New(Options{ServerName: "a.example", Secrets: secrets})
	f.Add(issueToken(f, secrets, alice, 24*time.Hour))
	f.Fuzz(func(t *testing.T, token string) {
		identity, err := a.AuthenticateUser(t.Context(), token)
		if err == nil && identity.UserID != alice || err != nil && apierror.Encode(err).GetCode() == pb.ErrorCode_ERROR_CODE_INTERNAL {
			t.Fatalf("%+v, %v", identity, err)
		}
	})
}

func BenchmarkLocalToken(b *testing.B) {
	secrets := config.GenerateSecrets()
	a, token := New(Options{ServerName: "a.example", Secrets: secrets}), issueToken(b, secrets, alice, time.Hour)
	for b.Loop() {
		_, err := a.AuthenticateUser(b.Context(), token)
		checkNoError(b, err)
	}
}
