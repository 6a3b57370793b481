package test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// identityProvider is an OIDC provider with one key. token is that of its user "7".
type identityProvider struct{ issuer, token string }

func startIdentityProvider(t *testing.T) identityProvider {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireSuccess(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		url := "http://" + request.Host
		_ = json.NewEncoder(writer).Encode(map[string]any{"issuer": url, "jwks_uri": url, "keys": []any{jose.JSONWebKey{Key: publicKey}}})
	}))
	t.Cleanup(server.Close)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: privateKey}, nil)
	requireSuccess(t, err)
	token, err := jwt.Signed(signer).Claims(map[string]any{"iss": server.URL, "aud": "rollcall", "sub": "7", "exp": time.Now().Add(time.Hour).Unix()}).Serialize()
	requireSuccess(t, err)
	return identityProvider{server.URL, token}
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
	north.expectFailure("@city/7:north.test", "room", "join", roomID, "--token", other.token)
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

	t.Log("Its backup does not state the issuer.")
	requireSuccess(t, os.Rename(north.resolvePath("data"), north.resolvePath("data.old")))
	north.runCommand("restore", "backup.tar")
	north.expectFailure("same_users_as = 'unknown'", "serve")
	north.startWithProvider(first, "same_users_as = 'unknown'")
	north.waitForOutput("Closed", "room", "show", roomID, "--token", first.token)
}
