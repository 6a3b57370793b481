package test

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// receiveChange returns the first change of the next response that has one.
func receiveChange(t *testing.T, stream *connect.ServerStreamForClient[pb.WatchRostersResponse]) *pb.RosterChange {
	t.Helper()
	for stream.Receive() {
		if changes := stream.Msg().Changes; len(changes) > 0 {
			return changes[0]
		}
	}
	t.Fatalf("the stream ended: %v", stream.Err())
	return nil
}

func TestScopedTokensAllowNothingElseAndAdminActionsAreLogged(t *testing.T) {
	t.Parallel()
	server := launchFederation(t, 1).Servers[0]
	operator, userID := newServerShell(t, server), server.FormatUserID("resident")
	metricsToken, rosterToken := operator.runCommand("token", "--metrics"), operator.runCommand("token", "--roster")
	for token, expected := range map[string]int{metricsToken: http.StatusOK, rosterToken: http.StatusUnauthorized} {
		if actual, _ := fetchMetrics(t, server, token); actual != expected {
			t.Errorf("/metrics has the status %d, expected %d", actual, expected)
		}
		for _, command := range [][]string{{"status"}, {"backup", "backup.tar"}, {"user", "suspend", userID}} {
			operator.expectFailure("admin token", append(command, "--admin-token", token)...)
		}
		operator.expectFailure("unauthenticated", "room", "create", "--token", token)
	}

	startFederatedCall(t, server)
	watch := func(token string) *connect.ServerStreamForClient[pb.WatchRostersResponse] {
		admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: server.HTTPClient, Token: token}, server.URL)
		stream, err := admin.WatchRosters(newStepContext(t), &pb.WatchRostersRequest{})
		requireSuccess(t, err)
		t.Cleanup(func() { stream.Close() })
		return stream
	}
	if watch(metricsToken).Receive() {
		t.Error("the metrics token read a roster")
	}
	stream := watch(rosterToken)
	if change := receiveChange(t, stream); change.UserId != userID || change.DeviceId != server.Name {
		t.Errorf("the roster has %v, expected the device %s of %s", change, server.Name, userID)
	}

	operator.runCommand("user", "suspend", server.FormatUserID("mallory"))
	operator.runCommand("user", "suspend", server.FormatUserID("oscar"))
	operator.runCommand("user", "reinstate", server.FormatUserID("oscar"))
	operator.runCommand("device", "revoke", userID, "tablet")
	operator.runCommand("backup", "backup.tar")
	listed := operator.runCommand("user", "suspensions")
	if checkContains(listed, "@mallory:", "tablet") != nil || strings.Contains(listed, "oscar") {
		t.Errorf("the suspensions are:\n%s", listed)
	}
	requireSuccess(t, checkContains(readFile(t, server.LogPath),
		"method=SetAccess token=admin", "request.user_id="+server.FormatUserID("oscar")+` request.device_id="" request.is_denied=false`,
		"method=CreateBackup token=admin", "method=WatchRosters token=roster"))

	t.Log("A new admin token ends the roster token's stream.")
	replaced := strings.Replace(readFile(t, server.Config.KeyFile), server.Secrets.AdminToken, strings.Repeat("n", 32), 1)
	requireSuccess(t, os.WriteFile(server.Config.KeyFile, []byte(replaced), 0o600))
	for stream.Receive() {
		if len(stream.Msg().Changes) > 0 {
			t.Errorf("the stream has %v, expected only keep-alives", stream.Msg())
		}
	}
	if connect.CodeOf(stream.Err()) != connect.CodeUnavailable || watch(rosterToken).Receive() {
		t.Errorf("the old roster token still works; the stream's error is %v", stream.Err())
	}
}

func TestIdentityProviderThatIsDownOrUntrustedFailsTheHealthCheck(t *testing.T) {
	t.Parallel()
	var isUp atomic.Bool
	provider := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isUp.Load() {
			writer.WriteHeader(http.StatusBadGateway)
		}
		fmt.Fprintf(writer, `{"issuer": "https://%s", "jwks_uri": "https://%[1]s/keys", "keys": [{"kty": "OKP", "crv": "Ed25519", "x": "%s"}]}`,
			request.Host, "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo")
	}))
	defer provider.Close()
	server := launchFederation(t, 1).Servers[0]
	operator := newServerShell(t, server)
	restartWithConfig(t, server, func(c *config.Config) { c.OIDC.Issuer, c.OIDC.Audience = provider.URL, "rollcall" })
	waitForHealthLevel(t, server, "identity_provider", 2)
	operator.expectFailure("certificate signed by unknown authority", "status")

	requireSuccess(t, os.WriteFile(operator.resolvePath("provider.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw}), 0o644))
	server.Environment = []string{"SSL_CERT_FILE=" + operator.resolvePath("provider.pem")}
	requireSuccess(t, server.Restart(newStepContext(t)))
	waitUntil(t, convergenceLimit, func() error {
		_, err := operator.tryCommand("doctor")
		return checkContains(fmt.Sprint(err), "exit status 1", "status 502")
	})
	isUp.Store(true)
	operator.waitForOutput("identity_provider ok", "doctor")
}
