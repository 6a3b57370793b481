package event

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
)

func TestCachedSignatureVouchesOnlyForItsKeyAndStatement(t *testing.T) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key, statement := private.Public().(ed25519.PublicKey), []byte("statement")
	signature := ed25519.Sign(private, statement)
	flipBit := func(original []byte) []byte { return append([]byte{original[0] ^ 1}, original[1:]...) }
	for range 2 {
		if !VerifyStatement(key, statement, signature) {
			t.Fatal("a valid signature was refused")
		}
		for name, isAccepted := range map[string]bool{
			"another key":       VerifyStatement(flipBit(key), statement, signature),
			"another statement": VerifyStatement(key, flipBit(statement), signature),
			"another signature": VerifyStatement(key, statement, flipBit(signature)),
			"a moved boundary":  VerifyStatement(key, statement[1:], slices.Concat(signature, statement[:1])),
		} {
			if isAccepted {
				t.Errorf("%s was accepted", name)
			}
		}
	}
}

func TestSignatureCacheKeepsTheRecentDigestsAndIsBounded(t *testing.T) {
	var cache signatureCache
	createDigest := func(index int) [sha256.Size]byte { return sha256.Sum256(binary.AppendVarint(nil, int64(index))) }
	for index := range 3 * cacheGenerationSize {
		cache.add(createDigest(index))
		if recent := max(index-cacheGenerationSize, 0); !cache.contains(createDigest(recent)) {
			t.Fatalf("digest %d is missing after digest %d", recent, index)
		}
	}
	if cache.contains(createDigest(0)) {
		t.Error("the first digest was never evicted")
	}
}
