package event

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"
)

// cacheGenerationSize is the least number of recent signatures that are cached. A town hall has about 4,000.
const cacheGenerationSize = 8192

// validSignatures saves most of a catch-up's CPU time, since every server of a room answers with the same events and
// forwards the same renewals. See journal/decisions/failures/catch-up.md.
var validSignatures signatureCache

// signatureCache has the digests of valid combinations of a key, a signature and a statement.
type signatureCache struct {
	mutex             sync.Mutex
	current, previous map[[sha256.Size]byte]bool
}

// VerifyStatement is ed25519.Verify with a cache of recent successes. It is safe for concurrent use.
func VerifyStatement(key ed25519.PublicKey, statement, signature []byte) bool {
	// Fixed sizes make the concatenation unambiguous.
	if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false
	}
	digest := sha256.Sum256(append(append(append(make([]byte, 0, 256), key...), signature...), statement...))
	if validSignatures.contains(digest) {
		return true
	}
	isValid := ed25519.Verify(key, statement, signature)
	if isValid {
		validSignatures.add(digest)
	}
	return isValid
}

func (c *signatureCache) contains(digest [sha256.Size]byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current[digest] || c.previous[digest]
}

func (c *signatureCache) add(digest [sha256.Size]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) == cacheGenerationSize {
		c.current, c.previous = map[[sha256.Size]byte]bool{}, c.current
	}
	c.current[digest] = true
}
