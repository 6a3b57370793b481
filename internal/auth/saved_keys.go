package auth

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/go-jose/go-jose/v4"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func getKeyFile(dataDirectory string) string { return filepath.Join(dataDirectory, "oidc-keys.json") }

// HasSavedKeys reports whether a server may have saved the keys of an OIDC provider in dataDirectory.
func HasSavedKeys(dataDirectory string) bool {
	_, err := os.Stat(getKeyFile(dataDirectory))
	return !errors.Is(err, fs.ErrNotExist)
}

// savedKeys is the content of the file of getKeyFile.
type savedKeys struct {
	// Issuer and Keys are those of the first provider, as in release 0.3. OtherKeys has the others' by issuer.
	Issuer    string                       `json:"issuer"`
	Keys      []jose.JSONWebKey            `json:"keys"`
	OtherKeys map[string][]jose.JSONWebKey `json:"other_keys,omitempty"`
	// Owners counts only while the server's log lists none.
	Owners []*pb.AccountOwner `json:"account_owners"`
}

// readKeys returns the zero value for a missing file. settings is the first provider.
func readKeys(path string, settings config.OIDC) (saved savedKeys, _ error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	}
	if err := cmp.Or(err, json.Unmarshal(content, &saved)); err != nil {
		return savedKeys{}, err
	}
	if len(saved.Owners) == 0 && saved.Issuer != "" { // Release 0.3 wrote the file, and states no claim.
		saved.Owners = []*pb.AccountOwner{{Issuer: saved.Issuer, UserClaim: settings.UserClaim}}
	}
	saved.Owners = slices.DeleteFunc(saved.Owners, func(owner *pb.AccountOwner) bool { return owner == nil })
	return saved, nil
}

// loadKeys fills the cache of each provider whose issuer the file has.
func (a *Authenticator) loadKeys() {
	saved, err := readKeys(a.keyFile, a.providers[0].settings)
	if err != nil {
		a.logger.Warn("cannot read the saved keys of the OIDC provider", "file", a.keyFile, "error", err)
	}
	a.savedOwners = saved.Owners
	for _, p := range a.providers {
		keys := saved.OtherKeys[p.settings.Issuer]
		if saved.Issuer == p.settings.Issuer {
			keys = saved.Keys
		}
		if keys != nil {
			// The provider may have withdrawn one since, so they count as old.
			p.cache.Store(&keyCache{keys: keys, fetchedAt: a.clock.Now().Add(-maxKeyAge)})
		}
	}
}

func (a *Authenticator) requestSave() {
	select {
	case a.unsaved <- struct{}{}:
	default:
	}
}

// saveKeys writes the fetched keys whenever they change, until ctx ends. No token waits for the disk. It leaves
// the file of the previous providers until CheckAccountOwners has accepted these.
func (a *Authenticator) saveKeys(ctx context.Context) {
	for ctx.Err() == nil || len(a.unsaved) > 0 {
		select {
		case <-a.unsaved:
			owners, first := a.owners.Load(), a.providers[0]
			if owners == nil || !slices.ContainsFunc(a.providers, func(p *provider) bool { return p.cache.Load().fetchedAt != 0 }) {
				continue
			}
			saved := savedKeys{Issuer: first.settings.Issuer, Keys: first.cache.Load().keys, OtherKeys: map[string][]jose.JSONWebKey{}, Owners: *owners}
			for _, p := range a.providers[1:] {
				saved.OtherKeys[p.settings.Issuer] = p.cache.Load().keys
			}
			if err := writeKeys(a.keyFile, saved); err != nil {
				a.logger.Warn("cannot save the keys of the OIDC provider; the next fetch tries again", "error", err)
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
	return atomicfile.Replace(path, content, 0o600)
}
