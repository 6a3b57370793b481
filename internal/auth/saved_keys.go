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

// savedKeys is the content of the file of getKeyFile.
type savedKeys struct {
	Issuer string            `json:"issuer"`
	Keys   []jose.JSONWebKey `json:"keys"`
	// Owners counts only while the server's log lists none.
	Owners []*pb.AccountOwner `json:"account_owners"`
}

// readKeys returns the zero value for a missing file.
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

// loadKeys fills the cache from path, unless that has the keys of another issuer.
func (p *provider) loadKeys(path string) {
	saved, err := readKeys(path, p.settings)
	if err != nil {
		p.logger.Warn("cannot read the saved keys of the OIDC provider", "file", path, "error", err)
	}
	p.savedOwners = saved.Owners
	if saved.Issuer == p.settings.Issuer {
		// The provider may have withdrawn one since, so they count as old.
		p.cache.Store(&keyCache{keys: saved.Keys, fetchedAt: p.clock.Now().Add(-maxKeyAge)})
	}
}

func (p *provider) requestSave() {
	select {
	case p.unsaved <- struct{}{}:
	default:
	}
}

// saveKeys writes the fetched keys to path whenever they change, until ctx ends. No token waits for the disk. It leaves
// the file of the previous provider until CheckAccountOwners has accepted this one.
func (p *provider) saveKeys(ctx context.Context, path string) {
	for ctx.Err() == nil || len(p.unsaved) > 0 {
		select {
		case <-p.unsaved:
			owners, cache := p.owners.Load(), p.cache.Load()
			if owners == nil || cache.fetchedAt == 0 {
				continue
			}
			if err := writeKeys(path, savedKeys{p.settings.Issuer, cache.keys, *owners}); err != nil {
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
	return atomicfile.Replace(path, content, 0o600)
}
