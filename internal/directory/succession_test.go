package directory

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestLaterVersionThatOmitsAKeyOrARevocationIsRefused(t *testing.T) {
	authority := deriveKey("authority")
	base := mustEdit(Create(authority, newServer("a.test"), newServer("b.test")))
	// The authority edits an old copy twice, and so passes the installed version.
	diverged := mustEdit(mustEdit(base.ChangeAddress(authority, "a.test", "a.test:1")).ChangeAddress(authority, "a.test", "a.test:2"))
	for expectedText, installed := range map[string]*Directory{
		`the revocation of server "b.test"`:                  mustEdit(base.RevokeServer(authority, "b.test")),
		`the entry of server "c.test"`:                       mustEdit(base.AddServer(authority, newServer("c.test"))),
		"the key " + FormatPublicKey(derivePublicKey("new")): mustEdit(base.RotateKey(authority, "b.test", derivePublicKey("new"))),
	} {
		holder := NewHolder(installed, nil)
		expectError(t, holder.Publish(diverged.Encode()), ErrOutdated, expectedText)
		if err := holder.GetOmission(); err != nil {
			t.Errorf("a refused publication left the error %v", err)
		}
		if holder.Get() != installed {
			t.Errorf("version %d is installed, although it omits %s", holder.Get().GetVersion(), expectedText)
		}
		if err := errors.Join(holder.Install(mustEdit(installed.AddServer(authority, newServer("d.test"))).Encode()), holder.GetOmission()); err != nil {
			t.Errorf("a complete successor gave %v", err)
		}
	}
}

func TestNewAuthorityKeepsTheThiefsKeysForVerificationOnly(t *testing.T) {
	stolen, replacement, thiefKey := deriveKey("authority"), deriveKey("replacement"), derivePublicKey("thief")
	trusted := mustEdit(Create(stolen, newServer("a.test"), newServer("b.test")))
	forged := mustEdit(mustEdit(mustEdit(trusted.AddServer(stolen, newServer("t.test"))).RotateKey(stolen, "a.test", thiefKey)).RevokeServer(stolen, "b.test"))
	location := Location{File: filepath.Join(t.TempDir(), "directory.toml"), DataDirectory: t.TempDir()}
	restart := func(configured *Directory) error {
		writeError := os.WriteFile(location.File, configured.Encode(), 0o600)
		_, err := location.Read(configured.GetAuthority())
		return errors.Join(writeError, err)
	}
	if err := location.Write(forged.Encode()); err != nil {
		t.Fatal(err)
	}
	expectError(t, restart(mustEdit(trusted.ReplaceAuthority(replacement))), ErrOmission, "replace-authority --installed")

	replaced := mustEdit(trusted.ReplaceAuthority(replacement, forged, forged))
	err := errors.Join(restart(replaced), replaced.AuthenticateServer("a.test", newServer("a.test").CurrentKey), replaced.AuthenticateServer("b.test", newServer("b.test").CurrentKey))
	if err != nil || replaced.GetVersion() != forged.GetVersion() {
		t.Errorf("the replacement has version %d and the error %v, expected version %d", replaced.GetVersion(), err, forged.GetVersion())
	}
	expectError(t, replaced.AuthenticateServer("a.test", thiefKey), ErrKeyNotCurrent, "")
	expectError(t, replaced.AuthenticateServer("t.test", newServer("t.test").CurrentKey), ErrRevoked, "")
}
