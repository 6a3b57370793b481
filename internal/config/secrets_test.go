package config

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

func createTestKeyFile(t *testing.T) (string, *Secrets) {
	path, secrets := filepath.Join(t.TempDir(), "rollcall.key"), GenerateSecrets()
	checkNoError(t, CreateKeyFile(path, secrets))
	return path, secrets
}

func TestKeyFileIsPrivateAndNeverReplaced(t *testing.T) {
	path, secrets := createTestKeyFile(t)
	if err := CreateKeyFile(path, GenerateSecrets()); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second CreateKeyFile: %v", err)
	}
	if loaded, err := LoadSecrets(path); err != nil || !reflect.DeepEqual(loaded, secrets) {
		t.Errorf("the loaded secrets differ: %v", err)
	}
	for _, mode := range []fs.FileMode{0o440, 0o660} {
		checkNoError(t, os.Chmod(path, mode))
		_, err := AddSigningKey(path)
		checkNoError(t, err)
		if info, err := os.Stat(path); err != nil || info.Mode() != mode {
			t.Errorf("a rotation changed the mode %v: %v, %v", mode, info, err)
		}
	}
	checkNoError(t, os.Chmod(path, 0o644))
	_, err := LoadSecrets(path)
	checkError(t, err, "has mode 0644")
}

func TestKeyFileErrorsOmitSecrets(t *testing.T) {
	secrets := GenerateSecrets()
	text, err := secrets.encode()
	checkNoError(t, err)
	for _, c := range []struct{ old, new, expected string }{
		{"storage_secret = '", "storage_secret = 'A", "storage_secret: expected a key of 32 bytes"},
		{"token_key = '", "token_key = '!", "token_key: expected a key"},
		{"signing_keys = [", "signing_keys = ['',", "f:2: signing_keys: expected a key"},
		{secrets.AdminToken, secrets.AdminToken[:minAdminTokenSize-1], "admin_token: expected at least 20"},
		{secrets.AdminToken + "'", secrets.AdminToken, "f:"},
		{"'" + secrets.AdminToken + "'", secrets.AdminToken, "f:"},
	} {
		_, err := parseSecrets("f", []byte(strings.Replace(string(text), c.old, c.new, 1)))
		if checkError(t, err, c.expected); strings.Contains(fmt.Sprint(err), secrets.AdminToken[:8]) {
			t.Errorf("the error contains the admin token: %v", err)
		}
	}
}

func TestSecretsAreRedacted(t *testing.T) {
	secrets := GenerateSecrets()
	var output strings.Builder
	for _, value := range []any{secrets, *secrets, struct{ Nested *Secrets }{secrets}} {
		fmt.Fprintf(&output, "%v %+v %#v %s %x\n", value, value, value, value, value)
		Log{Format: "text"}.NewLogger(&output).Info("", "value", value)
		Log{Format: "json"}.NewLogger(&output).Info("", "value", value)
	}
	if strings.Count(output.String(), redacted) != 3*7 || strings.Contains(output.String(), secrets.AdminToken) {
		t.Errorf("output:\n%s", &output)
	}
}

func TestWatchSecrets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, secrets := createTestKeyFile(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		changes := make(chan *Secrets, 10)
		go WatchSecrets(ctx, clock.NewRuntime(), slog.New(slog.DiscardHandler), path, secrets, func(s *Secrets) { changes <- s })

		publicKey, err := AddSigningKey(path)
		checkNoError(t, err)
		if loaded := <-changes; len(loaded.SigningKeys) != 2 || !loaded.SigningKeys[0].Equal(secrets.SigningKeys[0]) || !loaded.GetPublicKey().Equal(publicKey) {
			t.Error("expected the old signing key and then the new one")
		}
		foreign, err := GenerateSecrets().encode()
		checkNoError(t, err)
		time.Sleep(3*ReloadInterval + time.Millisecond)
		for _, content := range [][]byte{[]byte("half written"), foreign} {
			checkNoError(t, os.WriteFile(path, content, 0o600))
			time.Sleep(3 * ReloadInterval)
		}
		if len(changes) != 0 {
			t.Error("an unchanged, invalid or foreign key file was reported")
		}
	})
}
