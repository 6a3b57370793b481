package client_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/client"
)

func requireMessage(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one with %q", err, expected)
	}
}

func TestNewNamesTheInvalidOption(t *testing.T) {
	valid := client.Options{ServerURL: "http://127.0.0.1:8080/", Token: client.NewStaticToken("token"), DeviceID: strings.Repeat("d", 64)}
	requireValue(client.New(valid))
	for expected, change := range map[string]func(*client.Options){
		"https://host":  func(options *client.Options) { options.ServerURL = "server.test" },
		"loopback":      func(options *client.Options) { options.ServerURL = "http://server.test" },
		"Token":         func(options *client.Options) { options.Token = nil },
		"device ID":     func(options *client.Options) { options.DeviceID += "d" },
		"user ID":       func(options *client.Options) { options.UserID = "alice" },
		"has 32 bytes,": func(options *client.Options) { options.IdentityKey = make([]byte, 32) },
	} {
		options := valid
		change(&options)
		_, err := client.New(options)
		requireMessage(t, err, expected)
	}
}

func TestIdentityKeyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "schlüssel", "identity.pem")
	key := requireValue(client.LoadOrCreateIdentityKey(path))
	requireEqual(t, "mode", requireValue(os.Stat(path)).Mode().Perm(), 0o600)
	requireEqual(t, "file count", len(requireValue(os.ReadDir(filepath.Dir(path)))), 1)

	edited := append([]byte("\uFEFF  "), bytes.ReplaceAll(requireValue(os.ReadFile(path)), []byte("\n"), []byte(" \r\n"))...)
	requireSuccess(os.WriteFile(path, edited, 0o600))
	requireEqual(t, "whether the key is the same", key.Equal(requireValue(client.LoadOrCreateIdentityKey(path))), true)

	requireSuccess(os.WriteFile(path, nil, 0o600))
	_, err := client.LoadOrCreateIdentityKey(path)
	requireMessage(t, err, "no PEM block")
	requireSuccess(os.Chmod(path, 0o644))
	_, err = client.LoadOrCreateIdentityKey(path)
	requireMessage(t, err, "mode is 0644")
}
