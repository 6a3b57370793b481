// Package keypem stores an Ed25519 private key as PKCS #8 in PEM, the format of "openssl genpkey".
// The caller reads the file, and checks its size and mode.
package keypem

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"

	"github.com/rollcall/rollcall/internal/platform/atomicfile"
)

const blockType = "PRIVATE KEY"

// CreateFile writes key to a new file with mode 0600. It fails with fs.ErrExist if there is one.
func CreateFile(path string, key ed25519.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return atomicfile.Create(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: encoded}), 0o600)
}

// Parse returns the key in the first PEM block of content, which may begin with a byte order mark.
func Parse(content []byte) (ed25519.PrivateKey, error) {
	block, _ := pem.Decode(bytes.TrimSpace(bytes.TrimPrefix(content, []byte("\uFEFF"))))
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("found no PEM block of type %q", blockType)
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
