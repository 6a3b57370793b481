package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
)

func TestFailingCommandsStarveNoBan(t *testing.T) {
	const maxAttemptCount = 10
	federation := launchFederation(t, 1)
	server, home := federation.Servers[0], t.TempDir()
	owner := newServerShell(t, server)
	owner.environment = []string{"HOME=" + home, "XDG_CACHE_HOME=" + home}
	roomID := owner.runCommand("room", "create", "Budget", "--as", "owner")
	token, err := server.IssueToken("owner")
	requireSuccess(t, err)
	serverURL, err := url.Parse(server.URL)
	requireSuccess(t, err)

	failing := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGatewayTimeout) }))
	defer failing.Close()
	forwarder := httputil.NewSingleHostReverseProxy(serverURL)
	forwarder.Transport = &http.Transport{TLSClientConfig: federation.NewTLSConfig(), DisableKeepAlives: true}
	var attemptCount atomic.Int32
	proxy := httptest.NewServer(answerProbes(func(writer http.ResponseWriter, request *http.Request) {
		if attemptCount.Add(1) <= maxAttemptCount {
			_, _ = owner.tryCommand("room", "create", "Other", "--server", failing.URL, "--token", token)
			if _, err := owner.tryCommand("room", "create", "Other", "--as", "clerk"); err != nil {
				t.Error(err)
			}
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	owner.runCommand("room", "ban", roomID, server.FormatUserID("target"), "--server", proxy.URL, "--token", token)
	if attemptCount.Load() > maxAttemptCount {
		t.Errorf("the ban was superseded in each of %d attempts", maxAttemptCount)
	}
}
