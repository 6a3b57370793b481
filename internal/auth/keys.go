package auth

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// usedKeyMembers has the members of a JSON Web Key that verify a signature, by "kty". "d" reveals a private key.
var usedKeyMembers = map[string][]string{"RSA": {"n", "e", "d"}, "EC": {"crv", "x", "y", "d"}, "OKP": {"crv", "x", "d"}}

// decodeKeySet returns the signing keys, and the cause for each one that it refuses. A refused key does not invalidate
// the set (RFC 7517, section 5).
func decodeKeySet(encodedKeys []json.RawMessage) (keys []jose.JSONWebKey, refusals []string) {
	for index, encoded := range encodedKeys {
		var members map[string]any
		err := json.Unmarshal(encoded, &members)
		if members["use"] == "enc" {
			continue
		}
		var key jose.JSONWebKey
		if err == nil {
			key, err = decodeKey(members)
		}
		if err == nil {
			keys = append(keys, key)
		} else {
			keyID, _ := members["kid"].(string)
			refusals = append(refusals, fmt.Sprintf("key %d with kid %.80q: %.200v", index+1, keyID, err))
		}
	}
	return keys, refusals
}

// decodeKey passes go-jose only the used members. It would refuse a key for its "x5c" certificate or a thumbprint.
func decodeKey(members map[string]any) (key jose.JSONWebKey, err error) {
	keyType, _ := members["kty"].(string)
	if usedKeyMembers[keyType] == nil {
		return key, fmt.Errorf(`"kty" is %q, expected RSA, EC or OKP`, keyType)
	}
	used := map[string]any{}
	for _, name := range append([]string{"kty", "kid", "alg", "use"}, usedKeyMembers[keyType]...) {
		used[name] = members[name]
	}
	encoded, _ := json.Marshal(used) // Its values were decoded from JSON.
	switch err := key.UnmarshalJSON(encoded); {
	case err != nil:
		return key, err
	case !key.IsPublic():
		return key, errors.New("the provider has published the private key")
	case key.Use != "" && key.Use != "sig":
		return key, fmt.Errorf(`"use" is %q, expected "sig"`, key.Use)
	}
	return key, nil
}

// ed25519Algorithm is the name that RFC 9864 gives to EdDSA on that curve. go-jose does not know it.
const ed25519Algorithm jose.SignatureAlgorithm = "Ed25519"

// isSignedBy reports whether key has signed token, with an algorithm that key allows.
func isSignedBy(token *jwt.JSONWebToken, key jose.JSONWebKey) bool {
	if public, isEd25519 := key.Key.(ed25519.PublicKey); isEd25519 {
		return (key.Algorithm == "" || isEd25519Algorithm(jose.SignatureAlgorithm(key.Algorithm))) && token.Claims(ed25519Verifier(public)) == nil
	}
	return (key.Algorithm == "" || key.Algorithm == token.Headers[0].Algorithm) && token.Claims(key.Key) == nil
}

func isEd25519Algorithm(algorithm jose.SignatureAlgorithm) bool {
	return algorithm == jose.EdDSA || algorithm == ed25519Algorithm
}

// ed25519Verifier is a jose.OpaqueVerifier for both names of the algorithm. decodeKey has validated the key.
type ed25519Verifier ed25519.PublicKey

func (v ed25519Verifier) VerifyPayload(payload, signature []byte, algorithm jose.SignatureAlgorithm) error {
	if !isEd25519Algorithm(algorithm) || !ed25519.Verify(ed25519.PublicKey(v), payload, signature) {
		return jose.ErrCryptoFailure
	}
	return nil
}
