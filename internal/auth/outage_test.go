package auth

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/oauth2-proxy/mockoidc"

	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestDocumentWithoutAKeyListKeepsTheCachedKeys(t *testing.T) {
	for document, isOutage := range map[string]bool{`{"error": "temporarily_unavailable"}`: true, `null`: true, `{"keys": null}`: true, `{"keys": []}`: false} {
		p := startProvider(t)
		authenticator, token := p.newAuthenticator("sub"), p.signToken(p.Keypair, nil)
		checkToken(t, authenticator, "before the outage", token, accepted)
		authenticator.providers[0].client.Transport = keyDocumentTransport(document)
		p.clock.elapsed.Add(int64(maxKeyAge))
		<-authenticator.providers[0].startFetch(authenticator.providers[0].cache.Load())
		expected := unauthenticated
		if isOutage {
			expected = accepted
		}
		checkToken(t, authenticator, document, token, expected)
	}
}

func TestOnlyAProviderWithoutKeysImportsThem(t *testing.T) {
	p := startProvider(t)
	source, empty, withdrawn, token := p.newAuthenticator("sub"), p.newAuthenticator("sub"), p.newAuthenticator("sub"), p.signToken(p.Keypair, nil)
	checkToken(t, source, "the source", token, accepted)
	withdrawn.providers[0].client.Transport = keyDocumentTransport(`{"keys": []}`)
	checkToken(t, withdrawn, "withdrawn keys", token, unauthenticated)
	p.runLocked(func() { p.isDown = true })
	for target, expected := range map[*Authenticator]pb.ErrorCode{empty: accepted, withdrawn: pb.ErrorCode_ERROR_CODE_UNAVAILABLE} {
		var exported bytes.Buffer
		if err := cmp.Or(source.ExportKeys(&exported), target.ImportKeys(&exported)); err != nil || target.LacksKeys() {
			t.Fatalf("the import returned %v, and LacksKeys is %v", err, target.LacksKeys())
		}
		checkToken(t, target, "after the import", token, expected)
		checkToken(t, target, "after a failed fetch", token, expected)
	}
}

// keyDocumentTransport answers a request for the provider's keys with itself, and status 200.
type keyDocumentTransport string

func (document keyDocumentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != mockoidc.JWKSEndpoint {
		return http.DefaultTransport.RoundTrip(request)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(document)))}, nil
}

func TestKeysSurviveARestartDuringAnOutage(t *testing.T) {
	p, dataDirectory := startProvider(t), t.TempDir()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	checkRun := func(name, issuer, token string, expected pb.ErrorCode) {
		settings := config.OIDC{Issuer: issuer, Audience: p.ClientID, UserClaim: "sub", SameUsersAs: p.Issuer()}
		authenticator := p.newCheckedAuthenticator(settings, dataDirectory)
		checkToken(t, authenticator, name, token, expected)
		authenticator.MonitorProviders(ended)
	}
	oldToken, newKeys := p.signToken(p.Keypair, nil), generateKeys(t)
	checkRun("first run", p.Issuer(), oldToken, accepted)
	p.runLocked(func() { p.isDown = true })
	checkRun("restart during an outage", p.Issuer(), oldToken, accepted)
	checkRun("another issuer", p.Issuer()+"/other", p.signToken(p.Keypair, map[string]any{"iss": p.Issuer() + "/other"}), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)

	p.runLocked(func() { p.isDown, p.Keypair = false, newKeys })
	checkRun("new key", p.Issuer(), p.signToken(newKeys, nil), accepted)
	p.runLocked(func() { p.isDown = true })
	checkRun("new key during an outage", p.Issuer(), p.signToken(newKeys, nil), accepted)
	checkRun("withdrawn key during an outage", p.Issuer(), oldToken, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
}
