package test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAbandonedUnbanDoesNotUndoTheBanOfALaterCommand(t *testing.T) {
	t.Parallel()
	federation := launchFederation(t, 1)
	server, home := federation.Servers[0], t.TempDir()
	owner := newServerShell(t, server)
	owner.environment = []string{"HOME=" + home, "XDG_CACHE_HOME=" + home}
	roomID, targetID := owner.runCommand("room", "create", "Budget", "--as", "owner"), server.FormatUserID("target")
	token, err := server.IssueToken("owner")
	requireSuccess(t, err)

	delayed := make(chan *http.Request, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			t.Error(err)
		}
		forwarded, err := http.NewRequestWithContext(t.Context(), request.Method, server.URL+request.RequestURI, bytes.NewReader(body))
		if err != nil {
			panic(err)
		}
		forwarded.Header = request.Header.Clone()
		delayed <- forwarded
		writer.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer proxy.Close()
	owner.expectFailure("unavailable", "room", "unban", roomID, targetID, "--server", proxy.URL, "--token", token)
	owner.runCommand("room", "ban", roomID, targetID, "--as", "owner")

	response, err := (&http.Transport{TLSClientConfig: federation.NewTLSConfig(), DisableKeepAlives: true}).RoundTrip(<-delayed)
	requireSuccess(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the delayed unban got status %d, expected 503", response.StatusCode)
	}
	owner.waitForOutput(targetID+" ban", "room", "show", roomID, "--as", "owner")
}
