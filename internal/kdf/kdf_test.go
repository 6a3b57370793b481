package kdf

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"testing"

	"pgregory.net/rapid"
)

func TestOutputEqualsTheStandardLibrarys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawBytes := func(label string) []byte {
			size := rapid.IntRange(0, 600).Draw(t, label+" size")
			return rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, label)
		}
		secret, info := drawBytes("secret"), drawBytes("info")
		expected, err := hkdf.Key(sha256.New, secret, nil, string(info), sha256.Size)
		if actual := Expand(new(Extract(secret)), info); err != nil || !bytes.Equal(actual[:], expected) {
			t.Fatalf("output is %x, expected %x (error %v)", actual, expected, err)
		}
	})
}

func TestDerivationAllocatesNothing(t *testing.T) {
	var secret Key
	var info [160]byte
	if count := testing.AllocsPerRun(10, func() { secret = Expand(new(Extract(secret[:])), info[:]) }); count != 0 {
		t.Errorf("a derivation makes %v allocations, expected 0", count)
	}
}

// BenchmarkRatchetStep is one extraction and one expansion.
func BenchmarkRatchetStep(b *testing.B) {
	b.ReportAllocs()
	for key := (Key{}); b.Loop(); {
		key = Expand(new(Extract(key[:])), []byte("SFrame 1.0 Ratchet"))
	}
}
