package client

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

const (
	pemType        = "PRIVATE KEY"
	maxKeyFileSize = 4096
)

// LoadOrCreateIdentityKey returns the Ed25519 key in the PKCS #8 PEM file at path. If there is no
// file, it creates one with mode 0600, and its directory. It refuses a file that others can read.
func LoadOrCreateIdentityKey(path string) (ed25519.PrivateKey, error) {
	key, err := loadIdentityKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = createIdentityKey(path); err == nil {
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
	block, _ := pem.Decode(bytes.TrimSpace(bytes.TrimPrefix(content, []byte("\uFEFF"))))
	if block == nil || block.Type != pemType {
		return nil, fmt.Errorf("the first %d bytes have no PEM block of type %q", maxKeyFileSize, pemType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("key has type %T, expected Ed25519", parsed)
	}
	return key, nil
}

// createIdentityKey links a complete file into place, so that a crash leaves no partial key and two
// processes that start together end up with the same one.
func createIdentityKey(path string) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	temporary, err := os.CreateTemp(filepath.Dir(path), ".identity-*")
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	if err := errors.Join(pem.Encode(temporary, &pem.Block{Type: pemType, Bytes: encoded}), temporary.Sync(), temporary.Close()); err != nil {
		return err
	}
	if err := os.Link(temporary.Name(), path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
