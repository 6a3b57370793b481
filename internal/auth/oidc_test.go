package auth

import (
	"context"
	"encoding/json"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	golangjwt "github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// manualClock has a monotonic time that only Sleep advances.
type manualClock struct {
	clock.System
	elapsed atomic.Int64
}

func (c *manualClock) Now() clock.Time { return clock.Epoch.Add(time.Duration(c.elapsed.Load())) }

func (c *manualClock) Sleep(_ context.Context, duration time.Duration) error {
	c.elapsed.Add(int64(max(duration, 0)))
	return nil
}

// testProvider is oauth2-proxy's OIDC provider on loopback.
type testProvider struct {
	*mockoidc.MockOIDC
	t     *testing.T
	clock manualClock
	// mutex is held for each request, and guards the fields below and Keypair.
	mutex         sync.Mutex
	isDown        bool
	keyFetchCount int
}

func startProvider(t *testing.T) *testProvider {
	server, err := mockoidc.NewServer(nil)
	checkNoError(t, err)
	p := &testProvider{MockOIDC: server, t: t}
	checkNoError(t, p.AddMiddleware(func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if request.URL.Path == mockoidc.JWKSEndpoint {
				p.keyFetchCount++
			}
			if p.isDown {
				writer.WriteHeader(http.StatusBadGateway)
				return
			}
			next.ServeHTTP(writer, request)
		})
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkNoError(t, err)
	checkNoError(t, p.Start(listener, nil))
	t.Cleanup(func() { _ = p.Shutdown() })
	return p
}

func (p *testProvider) runLocked(action func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	action()
}

func (p *testProvider) newAuthenticator(userClaim string) *Authenticator {
	settings := config.OIDC{Issuer: p.Issuer(), Audience: p.ClientID, UserClaim: userClaim}
	return p.newCheckedAuthenticator(settings, "")
}

func (p *testProvider) newCheckedAuthenticator(settings config.OIDC, dataDirectory string) *Authenticator {
	a := New(Options{ServerName: "a.example", Secrets: config.GenerateSecrets(), Providers: []config.OIDC{settings}, DataDirectory: dataDirectory, Clock: &p.clock})
	_, err := a.CheckAccountOwners(nil, true)
	checkNoError(p.t, err)
	return a
}

// logIn runs the authorization code flow and returns the ID token.
func (p *testProvider) logIn(user *mockoidc.MockUser) string {
	p.QueueUser(user)
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	query := url.Values{"client_id": {p.ClientID}, "scope": {"openid email"}, "response_type": {"code"}, "state": {"s"}, "redirect_uri": {p.Addr()}}
	redirect, err := client.Get(p.AuthorizationEndpoint() + "?" + query.Encode())
	checkNoError(p.t, err)
	defer redirect.Body.Close()
	location, err := redirect.Location()
	checkNoError(p.t, err)
	response, err := client.PostForm(p.TokenEndpoint(), url.Values{
		"client_id": {p.ClientID}, "client_secret": {p.ClientSecret}, "grant_type": {"authorization_code"}, "code": {location.Query().Get("code")},
	})
	checkNoError(p.t, err)
	defer response.Body.Close()
	var tokens struct {
		IDToken string `json:"id_token"`
	}
	checkNoError(p.t, json.NewDecoder(response.Body).Decode(&tokens))
	return tokens.IDToken
}

func (p *testProvider) signToken(keys *mockoidc.Keypair, overrides map[string]any) string {
	claims := golangjwt.MapClaims{"iss": p.Issuer(), "aud": p.ClientID, "sub": "alice", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, overrides)
	token, err := keys.SignJWT(claims)
	checkNoError(p.t, err)
	return token
}

func generateKeys(t *testing.T) *mockoidc.Keypair {
	keys, err := mockoidc.RandomKeypair(2048)
	checkNoError(t, err)
	return keys
}

func TestProviderLoginAndClaimMapping(t *testing.T) {
	p := startProvider(t)
	token := p.logIn(&mockoidc.MockUser{Subject: "urn:42", Email: "zoë@city.example", EmailVerified: true})
	for claim, expected := range map[string]string{"sub": "@urn=3a42:a.example", "email": "@zo=c3=ab@city.example:a.example"} {
		if identity := checkToken(t, p.newAuthenticator(claim), claim, token, accepted); identity.UserID != expected {
			t.Errorf("%s: user ID = %q, expected %q", claim, identity.UserID, expected)
		}
	}
	checkToken(t, p.newAuthenticator("employee"), "missing claim", token, unauthenticated)
	checkToken(t, p.newAuthenticator("email"), "unverified email", p.logIn(&mockoidc.MockUser{Subject: "1", Email: "mayor@city.example"}), unauthenticated)
	checkToken(t, New(Options{Secrets: config.GenerateSecrets()}), "without OIDC", token, unauthenticated)
}

func TestProviderClaims(t *testing.T) {
	p := startProvider(t)
	a := p.newAuthenticator("sub")
	for _, c := range []struct {
		name, claim string
		value       any
		expected    pb.ErrorCode
	}{
		{"one of two audiences", "aud", []string{"other", p.ClientID}, accepted},
		{"another audience", "aud", "other", unauthenticated},
		{"no audience", "aud", nil, unauthenticated},
		{"another issuer", "iss", p.Issuer() + "/other", unauthenticated},
		{"expired", "exp", time.Now().Add(-time.Hour).Unix(), expired},
		{"issuer's clock ahead", "nbf", time.Now().Add(10 * time.Minute).Unix(), accepted},
		{"logout token", "events", map[string]any{"http://schemas.openid.net/event/backchannel-logout": struct{}{}}, unauthenticated},
		{"an application's list of events", "events", []string{"hearing"}, accepted},
		{"refresh token", "typ", "Refresh", unauthenticated},
		{"access token", "typ", "Bearer", accepted},
		{"issued to an app for this audience", "azp", "app", accepted},
		{"bound to a key", "cnf", map[string]any{"jkt": "thumbprint"}, accepted},
		{"a service's own token", "client_id", "alice", accepted},
	} {
		checkToken(t, a, c.name, p.signToken(p.Keypair, map[string]any{c.claim: c.value}), c.expected)
	}
}

func TestProviderKeyRollover(t *testing.T) {
	p := startProvider(t)
	a, oldKeys, newKeys := p.newAuthenticator("sub"), p.Keypair, generateKeys(t)
	oldToken, newToken := p.signToken(oldKeys, nil), p.signToken(newKeys, nil)
	checkToken(t, a, "old key", oldToken, accepted)
	checkToken(t, a, "unpublished key", newToken, unauthenticated)

	p.runLocked(func() { p.Keypair = newKeys })
	checkToken(t, a, "new key", newToken, accepted)
	checkToken(t, a, "old key after the rollover", oldToken, unauthenticated)

	p.runLocked(func() { p.Keypair = oldKeys })
	checkNoError(t, p.clock.Sleep(t.Context(), maxKeyAge))
	// On a slow machine a check can outrun the fetch that it starts, and a later one is refused.
	for attempt := 0; ; attempt++ {
		if _, err := a.AuthenticateUser(t.Context(), newToken); err != nil {
			break
		} else if attempt == 20 {
			t.Fatal("a withdrawn key is still accepted")
		}
	}
	checkToken(t, a, "withdrawn key", newToken, unauthenticated)
}

// observedTransport calls itself between the provider's answer with its keys and that answer's delivery.
type observedTransport func()

func (observe observedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == mockoidc.JWKSEndpoint {
		defer observe()
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestKeyThatIsPublishedDuringAFetchIsFound(t *testing.T) {
	p, newKeys := startProvider(t), generateKeys(t)
	a := p.newAuthenticator("sub")
	checkToken(t, a, "old key", p.signToken(p.Keypair, nil), accepted)
	answered, released := make(chan struct{}), make(chan struct{})
	a.providers[0].client.Transport = observedTransport(sync.OnceFunc(func() {
		close(answered)
		<-released
	}))
	a.providers[0].startFetch(a.providers[0].cache.Load())
	<-answered
	p.runLocked(func() { p.Keypair = newKeys })
	token := p.signToken(newKeys, nil)
	time.AfterFunc(100*time.Millisecond, func() { close(released) })
	checkToken(t, a, "new key", token, accepted)
}

func TestProviderFetchesAreBounded(t *testing.T) {
	p := startProvider(t)
	a, valid, foreign := p.newAuthenticator("sub"), p.signToken(p.Keypair, nil), p.signToken(generateKeys(t), nil)
	checkAll := func(token string, expected pb.ErrorCode) (keyFetchCount int) {
		var group sync.WaitGroup
		for range 100 {
			group.Go(func() { checkToken(t, a, "concurrent", token, expected) })
		}
		group.Wait()
		p.runLocked(func() { keyFetchCount = p.keyFetchCount })
		return keyFetchCount
	}
	if count := checkAll(valid, accepted); count != 1 {
		t.Errorf("valid tokens caused %d fetches", count)
	}
	if count, elapsed := checkAll(foreign, unauthenticated), time.Duration(p.clock.elapsed.Load()); count > 1+int(elapsed/minFetchInterval) {
		t.Errorf("%d fetches in %v", count, elapsed)
	}
}

func TestProviderOutage(t *testing.T) {
	p := startProvider(t)
	p.runLocked(func() { p.isDown = true })
	a, token := p.newAuthenticator("sub"), p.signToken(p.Keypair, nil)
	checkToken(t, a, "down since the start", token, unavailable)
	checkToken(t, a, "local token", issueToken(t, a.secrets.Load(), alice, time.Hour), accepted)

	p.runLocked(func() { p.isDown = false })
	checkToken(t, a, "back", token, accepted)

	checkNoError(t, p.clock.Sleep(t.Context(), maxKeyAge))
	p.runLocked(func() {
		checkToken(t, a, "hanging, with old keys", token, accepted)
		p.isDown = true
	})
	checkToken(t, a, "down, with old keys", token, accepted)
}

func TestOnlyUsedClaimsNeedTheirStandardType(t *testing.T) {
	p := startProvider(t)
	a := p.newAuthenticator("employee")
	for _, test := range []struct {
		claim         string
		value         any
		expectedCause string
	}{
		{"sub", 42, ""}, {"jti", 7, ""}, {"iat", "2027-01-01", ""}, {"nbf", nil, ""},
		{"exp", "tomorrow", `"exp" claim is "tomorrow", expected a number`}, {"aud", 1, `"aud" claim is 1`}, {"employee", 42, `"employee" claim is 42`},
	} {
		claims := map[string]any{"employee": "e1"}
		claims[test.claim] = test.value
		_, err := a.AuthenticateUser(t.Context(), p.signToken(p.Keypair, claims))
		if (err == nil) != (test.expectedCause == "") || err != nil && !strings.Contains(err.Error(), test.expectedCause) {
			t.Errorf("%s = %v: error = %v, expected %q", test.claim, test.value, err, test.expectedCause)
		}
	}
}

func TestOnlyIDAndAccessTokensAreCredentials(t *testing.T) {
	p := startProvider(t)
	a := p.newAuthenticator("sub")
	for mediaType, expected := range map[string]pb.ErrorCode{
		"JWT": accepted, "at+jwt": accepted, "application/AT+JWT": accepted,
		"logout+jwt": unauthenticated, "application/secevent+JWT": unauthenticated, "token-introspection+jwt": unauthenticated,
	} {
		token := golangjwt.NewWithClaims(golangjwt.SigningMethodRS256, golangjwt.MapClaims{"iss": p.Issuer(), "aud": p.ClientID, "sub": "alice", "exp": time.Now().Add(time.Hour).Unix()})
		token.Header["typ"] = mediaType
		signed, err := token.SignedString(p.Keypair.PrivateKey)
		checkNoError(t, err)
		checkToken(t, a, mediaType, signed, expected)
	}
}
