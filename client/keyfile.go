package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"github.com/rollcall/rollcall/internal/platform/keypem"
)

const maxKeyFileSize = 4096

// LoadOrCreateIdentityKey returns the Ed25519 key in the PKCS #8 PEM file at path. If there is no
// file, it creates one with mode 0600, and its directory. It refuses a file that others can read.
func LoadOrCreateIdentityKey(path string) (ed25519.PrivateKey, error) {
	key, err := loadIdentityKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = createIdentityKey(path)
		if err == nil {
			key, err = loadIdentityKey(path)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("identity key %s: %w", path, err)
	}
	return key, nil
}

func loadIdentityKey(path string) (ed25519.PrivateKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("mode is %04o, expected 0600", mode)
	}
	content, err := io.ReadAll(io.LimitReader(file, maxKeyFileSize))
	if err != nil {
		return nil, err
	}
	return keypem.Parse(content)
}

// createIdentityKey writes a new key to path. An existing file is not an error, so that two processes that start
// together use one key.
func createIdentityKey(path string) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := keypem.CreateFile(path, key); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
