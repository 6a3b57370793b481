package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rollcall/rollcall/internal/config"
)

func TestAccountSelectionAsksOnlyAServerThatMayHaveAProvider(t *testing.T) {
	var requestCount atomic.Int32
	unavailable := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer unavailable.Close()
	const typedID = "@zoë:north.test"
	loaded := config.Config{ServerName: "north.test", DataDirectory: t.TempDir()}
	loaded.Devices.ListenAddress = unavailable.Listener.Addr().String()
	secrets := config.GenerateSecrets()

	if userID, err := selectAccount(loaded, secrets, typedID); userID != typedID || err != nil || requestCount.Load() != 0 {
		t.Errorf("without a provider, got %q and the error %v after %d requests, expected %q and no request", userID, err, requestCount.Load(), typedID)
	}
	if err := os.WriteFile(filepath.Join(loaded.DataDirectory, "oidc-keys.json"), []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	if userID, err := selectAccount(loaded, secrets, typedID); err == nil || !strings.Contains(err.Error(), "cannot be asked") {
		t.Errorf("with saved keys, got %q and the error %v, expected a refusal", userID, err)
	}
}
