package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func startNodeWithStatus(t *testing.T, status int) string {
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/proto")
		writer.WriteHeader(status)
	}))
	t.Cleanup(node.Close)
	return node.URL
}

// P8: the first node is cut off from the majority.
func TestCommandGoesToAReadyNode(t *testing.T) {
	isolatedURL, readyURL := startNodeWithStatus(t, http.StatusServiceUnavailable), startNodeWithStatus(t, http.StatusOK)
	runCommand(t, 0, "rooms --admin-token token --server "+isolatedURL+","+readyURL)
	expectOutput(t, 1, "rooms --admin-token token --server "+isolatedURL+","+isolatedURL, "503")
}
