package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4/jwt"
)

func TestOnlyUsedMembersCanRefuseAKey(t *testing.T) {
	const publicKey = `"kid": "k", "kty": "OKP", "crv": "Ed25519", "x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"`
	for members, expectedRefusal := range map[string]string{
		publicKey + `, "x5c": ["bm90IERFUg=="], "x5t": "00:11", "x5t#S256": 1, "x5u": ":", "n": "*", "key_ops": "verify"`: "",
		publicKey + `, "d": "nWGxne_9WmC6hEr0kuwsxERJxWl7MmkZcDusAxyuf2A"`:                                                "private key",
		`"kid": "k", "kty": "RSA", "e": "AQAB"`:                                                                           "missing n/e",
		`"kid": "k", "kty": "oct", "k": "c2VjcmV0"`:                                                                       `"kty" is "oct"`,
	} {
		keys, refusals := decodeKeySet([]json.RawMessage{[]byte("{" + members + "}"), []byte(`{"use": "enc"}`)})
		if expectedRefusal == "" && (len(keys) != 1 || len(refusals) != 0) ||
			expectedRefusal != "" && (len(keys) != 0 || len(refusals) != 1 || !strings.Contains(refusals[0], expectedRefusal) || !strings.Contains(refusals[0], `kid "k"`)) {
			t.Errorf("{%s} gives %d keys and the refusals %q, expected %q", members, len(keys), refusals, expectedRefusal)
		}
	}
}

func TestEd25519KeyVerifiesBothNamesOfItsAlgorithm(t *testing.T) {
	private, encode := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), base64.RawURLEncoding.EncodeToString
	for _, keyAlgorithm := range []string{"", "EdDSA", "Ed25519", "ES256"} {
		keys, _ := decodeKeySet([]json.RawMessage{fmt.Appendf(nil, `{"kty": "OKP", "crv": "Ed25519", "alg": %q, "x": %q}`, keyAlgorithm, encode(private[ed25519.SeedSize:]))})
		for _, tokenAlgorithm := range []string{"EdDSA", "Ed25519", "ES256"} {
			header := encode(fmt.Appendf(nil, `{"alg": %q}`, tokenAlgorithm)) + "."
			signature := "." + encode(ed25519.Sign(private, []byte(header+encode([]byte("{}")))))
			for payload, isSigned := range map[string]bool{"{}": true, `{"sub": "eve"}`: false} {
				token, err := jwt.ParseSigned(header+encode([]byte(payload))+signature, acceptedAlgorithms)
				checkNoError(t, err)
				if expected := isSigned && keyAlgorithm != "ES256" && tokenAlgorithm != "ES256"; isSignedBy(token, keys[0]) != expected {
					t.Errorf("a key with alg %q and the token %s with alg %q: isSignedBy is %t", keyAlgorithm, payload, tokenAlgorithm, !expected)
				}
			}
		}
	}
}
