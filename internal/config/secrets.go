package config

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"reflect"
	"runtime"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/textfile"
)

// ReloadInterval is how often a running server reads its key file and its TLS files again.
const ReloadInterval = time.Second

const (
	minAdminTokenSize = 20
	redacted          = "[redacted]"
)

// Secrets is the content of the key file. As a whole, it prints, logs and marshals as "[redacted]".
type Secrets struct {
	// SigningKeys has at least one key, oldest first. The directory says which one is current.
	SigningKeys []ed25519.PrivateKey
	// StorageSecret encrypts the log that mirrors hold, so it never changes.
	StorageSecret []byte
	// TokenKey signs the tokens of `rollcall token`.
	TokenKey []byte
	// AdminToken authorises AdminService, and the tokens with a smaller scope derive from it.
	AdminToken string
}

// Format implements fmt.Formatter for every verb.
func (Secrets) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, redacted) }

// MarshalText implements encoding.TextMarshaler, which log/slog and encoding/json use.
func (Secrets) MarshalText() ([]byte, error) { return []byte(redacted), nil }

// keyFile is the encoding of Secrets.
type keyFile struct {
	SigningKeys   []string `toml:"signing_keys,multiline" comment:"Ed25519 seeds, oldest first. The directory says which one is current."`
	StorageSecret string   `toml:"storage_secret" comment:"Encrypts the log that mirrors hold. Never change it: a lost disk is recovered with it."`
	TokenKey      string   `toml:"token_key" comment:"Signs the tokens of 'rollcall token'. Changing it invalidates all of them."`
	AdminToken    string   `toml:"admin_token" comment:"The bearer token for the admin API. Changing it also changes the metrics token and the roster token."`
}

// GenerateSecrets returns random secrets with one signing key.
func GenerateSecrets() *Secrets {
	return &Secrets{
		SigningKeys:   []ed25519.PrivateKey{ed25519.NewKeyFromSeed(generateKey())},
		StorageSecret: generateKey(),
		TokenKey:      generateKey(),
		AdminToken:    rand.Text(),
	}
}

func generateKey() []byte {
	key := make([]byte, keySize)
	rand.Read(key)
	return key
}

// GetPublicKey returns the public key of the newest signing key.
func (s *Secrets) GetPublicKey() ed25519.PublicKey {
	return s.SigningKeys[len(s.SigningKeys)-1].Public().(ed25519.PublicKey)
}

// CreateKeyFile writes secrets to a new file with mode 0600. It never replaces a file.
func CreateKeyFile(path string, secrets *Secrets) error {
	content, err := secrets.encode()
	if err != nil {
		return err
	}
	return atomicfile.Create(path, content, 0o600)
}

// AddSigningKey appends a random signing key to the key file and returns its public key. The caller must hold atomicfile.LockForEdit.
func AddSigningKey(path string) (ed25519.PublicKey, error) {
	secrets, err := LoadSecrets(path)
	if err != nil {
		return nil, err
	}
	secrets.SigningKeys = append(secrets.SigningKeys, ed25519.NewKeyFromSeed(generateKey()))
	content, err := secrets.encode()
	if err != nil {
		return nil, err
	}
	if err := atomicfile.Replace(path, content, 0o600); err != nil {
		return nil, err
	}
	return secrets.GetPublicKey(), nil
}

func (s *Secrets) encode() ([]byte, error) {
	encode := base64.StdEncoding.EncodeToString
	file := keyFile{StorageSecret: encode(s.StorageSecret), TokenKey: encode(s.TokenKey), AdminToken: s.AdminToken}
	for _, key := range s.SigningKeys {
		file.SigningKeys = append(file.SigningKeys, encode(key.Seed()))
	}
	return toml.Marshal(file)
}

// ReadSecretFile reads a text file that only its owner and its group may access. A mounted secret needs the group.
func ReadSecretFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("%s has mode %04o, which gives every user access; run chmod o= on it, or mount it with mode 0440", path, mode)
	}
	return textfile.Read(path)
}

// LoadSecrets reads the key file at path.
func LoadSecrets(path string) (*Secrets, error) {
	text, err := ReadSecretFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	return parseSecrets(path, text)
}

func parseSecrets(path string, text []byte) (*Secrets, error) {
	var file keyFile
	if err := decodeTOML(path, text, &file); err != nil {
		return nil, err
	}
	lineNumbers := findLineNumbers(text)
	fail := func(key string, cause error) (*Secrets, error) {
		if lineNumbers[key] == 0 {
			return nil, fmt.Errorf("%s: %w", path, problem{key, cause})
		}
		return nil, fmt.Errorf("%s:%d: %w", path, lineNumbers[key], problem{key, cause})
	}

	secrets := &Secrets{AdminToken: strings.TrimSpace(file.AdminToken)}
	for _, encoded := range file.SigningKeys {
		seed, err := decodeKey(encoded)
		if err != nil {
			return fail("signing_keys", err)
		}
		secrets.SigningKeys = append(secrets.SigningKeys, ed25519.NewKeyFromSeed(seed))
	}
	if len(secrets.SigningKeys) == 0 {
		return fail("signing_keys", errors.New("at least one key is required"))
	}
	var err error
	secrets.StorageSecret, err = decodeKey(file.StorageSecret)
	if err != nil {
		return fail("storage_secret", err)
	}
	secrets.TokenKey, err = decodeKey(file.TokenKey)
	if err != nil {
		return fail("token_key", err)
	}
	if len(secrets.AdminToken) < minAdminTokenSize {
		return fail("admin_token", fmt.Errorf("expected at least %d characters", minAdminTokenSize))
	}
	return secrets, nil
}

// WatchSecrets calls onChange whenever the key file at path differs from the secrets in use, which
// start as current. It logs and ignores a file that is invalid or has another storage secret, and
// returns when ctx ends.
func WatchSecrets(ctx context.Context, timer clock.Clock, logger *slog.Logger, path string, current *Secrets, onChange func(*Secrets)) {
	var loggedError string
	for clock.WaitForTick(ctx, timer, ReloadInterval) == nil {
		loaded, err := LoadSecrets(path)
		if err == nil && !bytes.Equal(loaded.StorageSecret, current.StorageSecret) {
			err = fmt.Errorf("%s: storage_secret must not change", path)
		}
		// A power loss must not take a key that is in use, and the operator's copy may not have synced it.
		if err == nil && !reflect.DeepEqual(loaded, current) {
			err = atomicfile.Sync(path)
		}
		if err != nil {
			if err.Error() != loggedError {
				logger.Error("key file not reloaded; the previous secrets stay in use", "error", err)
			}
			loggedError = err.Error()
			continue
		}
		loggedError = ""
		if !reflect.DeepEqual(loaded, current) {
			logger.Info("key file reloaded", "signing_key_count", len(loaded.SigningKeys))
			current = loaded
			onChange(loaded)
		}
	}
}
