package directory

import (
	"crypto/ed25519"
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
)

func TestPeersDirectoryIsInstalledWithWhatItOmits(t *testing.T) {
	authority, rotatedKey, peersKey := deriveKey("authority"), derivePublicKey("rotated"), derivePublicKey("rotated later")
	base := mustEdit(Create(authority, newServer("a.test"), newServer("b.test"), newServer("r.test")))
	repeatLostEdits := func(d *Directory) *Directory {
		return mustEdit(mustEdit(mustEdit(d.RevokeServer(authority, "r.test")).AddServer(authority, newServer("c.test"))).RotateKey(authority, "a.test", rotatedKey))
	}
	lost := repeatLostEdits(base)
	diverged := mustEdit(mustEdit(base.AddServer(authority, newServer("n.test"))).RotateKey(authority, "b.test", peersKey))
	location := Location{File: filepath.Join(t.TempDir(), "directory.toml"), DataDirectory: t.TempDir()}
	if err := os.WriteFile(location.File, lost.Encode(), 0o600); err != nil {
		t.Fatal(err)
	}
	holder := NewHolder(lost, location.Write)
	expectUnion := func(next *Directory, expectedOmission error) {
		t.Helper()
		if err := errors.Join(holder.Install(next.Encode()), holder.GetSaveError()); err != nil {
			t.Fatalf("install version %d: %v", next.GetVersion(), err)
		}
		for _, d := range []*Directory{holder.Get(), mustEdit(location.Read(base.GetAuthority()))} {
			for name, key := range map[string]ed25519.PublicKey{"a.test": rotatedKey, "b.test": peersKey, "c.test": newServer("c.test").CurrentKey, "n.test": newServer("n.test").CurrentKey} {
				isOldKeyListed := isKeyFound(d, name, newServer(name).CurrentKey)
				if err := d.AuthenticateServer(name, key); err != nil || !isOldKeyListed {
					t.Errorf("version %d, server %s: the current key gives %v, and the first key has listed %v", d.GetVersion(), name, err, isOldKeyListed)
				}
			}
			expectError(t, d.AuthenticateServer("r.test", newServer("r.test").CurrentKey), ErrRevoked, "")
			if err := NewHolder(d, nil).GetOmission(); d.GetVersion() != next.GetVersion() || !errors.Is(err, expectedOmission) {
				t.Errorf("version %d has the omission %v, expected version %d and %v", d.GetVersion(), err, next.GetVersion(), expectedOmission)
			}
		}
	}
	for diverged.GetVersion() < lost.GetVersion()+2 {
		if diverged = mustEdit(diverged.ChangeAddress(authority, "n.test", "n.test:1")); diverged.GetVersion() > lost.GetVersion() {
			expectUnion(diverged, ErrOmission)
		}
	}
	expectError(t, holder.Publish(mustEdit(diverged.RevokeServer(authority, "r.test")).Encode()), ErrOmission, "")
	expectUnion(repeatLostEdits(diverged), nil)
}

func TestNewAuthorityCanEditAfterAThiefsGreatestVersion(t *testing.T) {
	stolen, replacement := deriveKey("authority"), deriveKey("replacement")
	trusted := mustEdit(Create(stolen, newServer("a.test")))
	forged := mustEdit(sign(stolen, math.MaxInt64, event.LatestRoomVersion, trusted.ListServers(), nil))
	for _, base := range []*Directory{trusted, forged} {
		if _, err := mustEdit(base.ReplaceAuthority(replacement, forged)).RevokeServer(replacement, "a.test"); err != nil {
			t.Errorf("an edit of the replacement of version %d gave %v", base.GetVersion(), err)
		}
	}
}
