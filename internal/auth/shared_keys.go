package auth

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
)

// LacksKeys reports whether an OIDC provider has neither saved keys nor a fetch that succeeded. Another node may then have them.
func (a *Authenticator) LacksKeys() bool {
	return slices.ContainsFunc(a.providers, func(p *provider) bool { return p.cache.Load().isEmpty() })
}

// isEmpty is false for a provider that has withdrawn every key.
func (c *keyCache) isEmpty() bool { return len(c.keys) == 0 && c.fetchedAt == 0 }

// ExportKeys writes the public keys in use, as a JSON object of key lists by issuer.
func (a *Authenticator) ExportKeys(writer io.Writer) error {
	keysByIssuer := map[string]any{}
	for _, p := range a.providers {
		keysByIssuer[p.settings.Issuer] = p.cache.Load().keys
	}
	return json.NewEncoder(writer).Encode(keysByIssuer)
}

// ImportKeys reads the ExportKeys of another node of the server. Only a provider for which LacksKeys holds takes them, so no
// withdrawn key returns. Like saved keys, they count as old.
func (a *Authenticator) ImportKeys(reader io.Reader) error {
	var keysByIssuer map[string][]json.RawMessage
	if err := json.NewDecoder(io.LimitReader(reader, int64(len(a.providers))*maxDocumentSize)).Decode(&keysByIssuer); err != nil {
		return fmt.Errorf("read the keys of the OIDC providers: %w", err)
	}
	for _, p := range a.providers {
		keys, _ := decodeKeySet(keysByIssuer[p.settings.Issuer])
		if len(keys) == 0 || !p.cache.Load().isEmpty() {
			continue
		}
		p.changeCache(func(cache *keyCache) {
			if cache.isEmpty() {
				cache.keys, cache.fetchedAt = keys, a.clock.Now().Add(-maxKeyAge)
			}
		})
		a.requestSave()
	}
	return nil
}
