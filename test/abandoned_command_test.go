package test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// answerProbes passes only RPCs to handleRPC. A command also sends HEAD /healthz beside a request that has waited for 0.5 s.
func answerProbes(handleRPC http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodHead {
			handleRPC(writer, request)
		}
	}
}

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
	proxy := httptest.NewServer(answerProbes(func(writer http.ResponseWriter, request *http.Request) {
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

func TestCommandSupersedesAPendingWriteOnlyAfterItsProcessIsKilled(t *testing.T) {
	t.Parallel()
	queries, home := make(chan string, 1), t.TempDir()
	server := httptest.NewServer(answerProbes(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		queries <- request.URL.RawQuery
		if request.Header.Get("Authorization") == "Bearer pending" {
			<-request.Context().Done()
		}
		writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
	}))
	t.Cleanup(server.Close)
	newCommand := func(token string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), executable, "room", "create", "Budget", "--server", server.URL, "--token", token)
		command.Env = append(os.Environ(), "HOME="+home, "XDG_CACHE_HOME="+home)
		return command
	}
	runWrite := func() string {
		requireSuccess(t, newCommand("answered").Run())
		return <-queries
	}
	first, pending := runWrite(), newCommand("pending")
	requireSuccess(t, pending.Start())
	for _, actual := range []string{<-queries, runWrite(), runWrite()} {
		if actual != first {
			t.Errorf("a write has the query %q, expected %q, since none was abandoned", actual, first)
		}
	}
	requireSuccess(t, pending.Process.Kill())
	_ = pending.Wait()
	if actual, expected := runWrite(), strings.Replace(first, "epoch=16", "epoch=17", 1); actual == first || actual != expected {
		t.Errorf("the write after the kill has the query %q, expected the epoch after that of %q", actual, first)
	}
}
