package test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rollcall/rollcall/internal/config"
)

// identityProvider is an OIDC provider with one key. token is that of its user "7".
type identityProvider struct {
	issuer, token string
	// chain is the "x5c" member of the published key.
	chain *atomic.Pointer[[][]byte]
	// signToken returns a token of user "7" with further headers and claims.
	signToken func(headers map[jose.HeaderKey]any, claims map[string]any) string
}

func startIdentityProvider(t *testing.T) identityProvider {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireSuccess(t, err)
	chain := new(atomic.Pointer[[][]byte])
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		url := "http://" + request.Host
		key := map[string]any{"kty": "OKP", "crv": "Ed25519", "x": base64.RawURLEncoding.EncodeToString(publicKey), "x5c": chain.Load()}
		_ = json.NewEncoder(writer).Encode(map[string]any{"issuer": url, "jwks_uri": url, "keys": []any{key}})
	}))
	t.Cleanup(server.Close)
	signToken := func(headers map[jose.HeaderKey]any, claims map[string]any) string {
		signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: privateKey}, &jose.SignerOptions{ExtraHeaders: headers})
		requireSuccess(t, err)
		token, err := jwt.Signed(signer).Claims(map[string]any{"iss": server.URL, "aud": "rollcall", "sub": "7", "exp": time.Now().Add(time.Hour).Unix()}).Claims(claims).Serialize()
		requireSuccess(t, err)
		return token
	}
	return identityProvider{server.URL, signToken(nil, map[string]any{}), chain, signToken}
}

// createNegativeSerialChain returns an "x5c" value whose certificate has a negative serial number, which crypto/x509 does not write.
func createNegativeSerialChain(t *testing.T, key ed25519.PrivateKey) [][]byte {
	encoded, err := x509.CreateCertificate(nil, &x509.Certificate{SerialNumber: big.NewInt(0x123456)}, &x509.Certificate{}, key.Public(), key)
	requireSuccess(t, err)
	return [][]byte{bytes.Replace(encoded, []byte{0x12, 0x34, 0x56}, []byte{0x92, 0x34, 0x56}, 1)}
}

func TestUnusedCertificateRefusesNoToken(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	provider := startIdentityProvider(t)
	provider.chain.Store(new(createNegativeSerialChain(t, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))))
	north.startWithProvider(provider, "")
	north.runCommand("room", "create", "--token", provider.token)
	north.runCommand("room", "create", "--token", provider.signToken(map[jose.HeaderKey]any{"x5c": *provider.chain.Load()}, map[string]any{}))
}

func TestLogoutTokenIsNoCredential(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	provider := startIdentityProvider(t)
	north.startWithProvider(provider, "")
	events := map[string]any{"http://schemas.openid.net/event/backchannel-logout": struct{}{}}
	north.expectFailure("logout", "room", "create", "--token", provider.signToken(nil, map[string]any{"events": events}))
}

// setProvider stops the server, and configures provider with the further lines of [oidc].
func (o *operator) setProvider(provider identityProvider, lines string) {
	requireSuccess(o.t, o.process.Stop())
	const marker = "\n# The provider\n"
	path := o.resolvePath("rollcall.toml")
	original, _, _ := strings.Cut(readFile(o.t, path), marker)
	requireSuccess(o.t, os.WriteFile(path, fmt.Appendf(nil, "%s%s[oidc]\nissuer = '%s'\naudience = 'rollcall'\n%s\n", original, marker, provider.issuer, lines), 0o600))
}

func (o *operator) startWithProvider(provider identityProvider, lines string) {
	o.t.Helper()
	o.setProvider(provider, lines)
	requireSuccess(o.t, o.process.Start())
	o.waitUntilReady()
}

func formatStatement(previous identityProvider) string {
	return fmt.Sprintf("same_users_as = '%s'", previous.issuer)
}

func TestAccountsBelongToTheirIssuer(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	first, moved, other := startIdentityProvider(t), startIdentityProvider(t), startIdentityProvider(t)
	north.startWithProvider(first, "")
	roomID := north.runCommand("room", "create", "Closed", "--token", first.token)
	north.runCommand("backup", "backup.tar")

	t.Log("The refusal holds for the same disk, a backup, and a lost disk.")
	north.setProvider(moved, "")
	north.expectFailure(formatStatement(first), "config", "check")
	north.expectFailure(formatStatement(first), "serve")
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.runCommand("restore", "backup.tar")
	north.expectFailure(formatStatement(first), "serve")
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.expectFailure(formatStatement(first), "serve")

	t.Log("A statement keeps the accounts, and permits no later change.")
	north.startWithProvider(moved, formatStatement(first))
	north.runCommand("room", "name", roomID, "Moved", "--token", moved.token)
	north.setProvider(other, formatStatement(first))
	north.expectFailure(formatStatement(moved), "serve")

	t.Log("A namespace gives new accounts.")
	north.startWithProvider(other, "namespace = 'city'")
	north.expectFailure("@city=/7:north.test", "room", "join", roomID, "--token", other.token)
	north.startWithProvider(moved, "")
	north.waitForOutput("Moved", "room", "show", roomID, "--token", moved.token)
}

func TestFollowerRefusesAnotherIssuer(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	first, other := startIdentityProvider(t), startIdentityProvider(t)
	north.startWithProvider(first, "")
	roomID := north.runCommand("room", "create", "Closed", "--token", first.token)
	nodes, _ := growToThreeNodes(t, north)
	north.waitForOutput("3 nodes vote", "status")
	nodes[2].waitForOutput("Closed", "room", "show", roomID, "--token", first.token)
	requireSuccess(t, nodes[2].process.Stop())
	nodes[2].environment = []string{"ROLLCALL_OIDC_ISSUER=" + other.issuer}
	nodes[2].expectFailure(formatStatement(first), "serve")
	requireSuccess(t, os.RemoveAll(nodes[2].resolvePath("data")))
	nodes[2].expectFailure(formatStatement(first), "serve")
}

func TestNewNodesAcceptTheProviderOfANewServer(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, executable)
	provider := startIdentityProvider(t)
	north.setProvider(provider, "")
	nodes, _ := growToThreeNodes(t, north)
	north.waitForOutput("3 nodes vote", "status")
	for _, node := range slices.Backward(nodes) {
		node.waitForOutput(":north.test", "room", "create", "--token", provider.token)
	}
}

func TestIssuerOfRelease03IsKept(t *testing.T) {
	t.Parallel()
	north, _ := startTwoOperators(t, buildRelease(t, "5db3917"))
	first, other := startIdentityProvider(t), startIdentityProvider(t)
	north.startWithProvider(first, "")
	roomID := north.runCommand("room", "create", "Closed", "--token", first.token)
	north.runCommand("backup", "backup.tar")
	north.executable, north.process.Command[0] = executable, executable
	north.setProvider(other, "")
	north.expectFailure(formatStatement(first), "serve")

	t.Log("Its mirrors do not state the issuer, at the start that restores from them or at the next.")
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.expectFailure("same_users_as = 'unknown'", "serve")
	north.expectFailure("same_users_as = 'unknown'", "serve")

	t.Log("Nor does its backup, even if only the service's environment names the provider.")
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.editConfig(func(c *config.Config) { c.OIDC = config.NewDefault().OIDC })
	north.runCommand("restore", "backup.tar")
	north.editConfig(func(c *config.Config) { c.OIDC.Issuer, c.OIDC.Audience = other.issuer, "rollcall" })
	north.expectFailure("same_users_as = 'unknown'", "serve")
	north.editConfig(func(c *config.Config) { c.OIDC.Issuer, c.OIDC.SameUsersAs = first.issuer, "unknown" })
	north.restartServer()
	north.waitForOutput("Closed", "room", "show", roomID, "--token", first.token)
}
