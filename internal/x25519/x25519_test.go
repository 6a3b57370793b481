package x25519

import (
	"crypto/ecdh"
	"encoding/hex"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func encodeInteger(value *big.Int) (encoded Key) {
	slices.Reverse(value.FillBytes(encoded[:]))
	return encoded
}

// requireStandardResults compares with crypto/ecdh, which returns an error in place of a secret of zeros.
func requireStandardResults(t *testing.T, privateKey Key, publicKeys []Key) (zeroCount int) {
	t.Helper()
	secrets := slices.Clone(publicKeys)
	ComputeSharedSecrets(&privateKey, secrets)
	standardKey, _ := ecdh.X25519().NewPrivateKey(privateKey[:]) // Both constructors check only the length.
	for index, publicKey := range publicKeys {
		standardPublicKey, _ := ecdh.X25519().NewPublicKey(publicKey[:])
		var expected Key
		if secret, err := standardKey.ECDH(standardPublicKey); err == nil {
			expected = Key(secret)
		} else {
			zeroCount++
		}
		if secrets[index] != expected {
			t.Fatalf("key %d of %d: X25519(%x, %x) = %x, expected %x", index, len(publicKeys), privateKey, publicKey, secrets[index], expected)
		}
	}
	return zeroCount
}

func TestRandomKeysInEveryBatchSize(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for round := range 400 {
		keys := make([]Key, 1+round%26)
		for index := range keys {
			_, _ = random.Read(keys[index][:])
		}
		requireStandardResults(t, keys[0], keys[1:])
	}
}

func TestLowOrderAndNonCanonicalPublicKeys(t *testing.T) {
	var publicKeys []Key
	for _, orderEight := range []string{"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800", "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"} {
		decoded, _ := hex.DecodeString(orderEight)
		publicKeys = append(publicKeys, Key(decoded))
	}
	for offset := range int64(21) {
		publicKeys = append(publicKeys, encodeInteger(big.NewInt(offset)), encodeInteger(new(big.Int).Add(prime, big.NewInt(offset-2))))
	}
	for _, publicKey := range publicKeys {
		publicKey[31] |= 128
		publicKeys = append(publicKeys, publicKey)
	}
	for _, privateKey := range []Key{{}, {1: 7, 20: 99}, Key(slices.Repeat([]byte{255}, 32))} {
		// 0, 1, p - 1, p, p + 1 and the two points of order 8, with both values of the highest bit.
		const expectedCount = 14
		if zeroCount := requireStandardResults(t, privateKey, publicKeys); zeroCount != expectedCount {
			t.Errorf("%d secrets are zero, expected %d", zeroCount, expectedCount)
		}
		for _, publicKey := range publicKeys {
			requireStandardResults(t, privateKey, []Key{publicKey})
		}
	}
}

func BenchmarkSharedSecrets(b *testing.B) {
	for _, keyCount := range []int{1, 2, 8, 32} {
		b.Run(fmt.Sprint(keyCount), func(b *testing.B) {
			privateKey := Key{1, 2, 3}
			keys := slices.Repeat([]Key{ComputePublicKey(&privateKey)}, keyCount)
			for b.Loop() {
				ComputeSharedSecrets(&privateKey, keys)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keyCount), "ns/key")
		})
	}
}
