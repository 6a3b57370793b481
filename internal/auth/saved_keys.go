package auth

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/go-jose/go-jose/v4"

	"github.com/rollcall/rollcall/internal/platform/atomicfile"
)

const keyFileName = "oidc-keys.json"

// savedKeys is the content of the file keyFileName.
type savedKeys struct {
	Issuer string            `json:"issuer"`
	Keys   []jose.JSONWebKey `json:"keys"`
}

// loadKeys fills the cache from path, unless that has the keys of another issuer.
func (p *provider) loadKeys(path string) {
	var saved savedKeys
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.logger.Warn("cannot read the saved keys of the OIDC provider", "file", path, "error", err)
	}
	if err == nil && saved.Issuer == p.settings.Issuer {
		// The provider may have withdrawn one since, so they count as old.
		p.cache.Store(&keyCache{keys: saved.Keys, fetchedAt: p.clock.Now().Add(-maxKeyAge)})
	}
}

// saveKeys writes the fetched keys to path whenever they change, until ctx ends. No token waits for the disk.
func (p *provider) saveKeys(ctx context.Context, path string) {
	for ctx.Err() == nil || len(p.fetched) > 0 {
		select {
		case <-p.fetched:
			if err := writeKeys(path, savedKeys{p.settings.Issuer, p.cache.Load().keys}); err != nil {
				p.logger.Warn("cannot save the keys of the OIDC provider; the next fetch tries again", "error", err)
			}
		case <-ctx.Done():
		}
	}
}

func writeKeys(path string, keys savedKeys) error {
	content, err := json.Marshal(keys)
	if err != nil {
		return err
	}
	if previous, err := os.ReadFile(path); err == nil && bytes.Equal(previous, content) {
		return nil
	}
	// The first fetch can precede the creation of the store.
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.Replace(path, content, 0o600)
}
