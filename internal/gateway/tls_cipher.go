package gateway

import (
	"crypto/tls"
	_ "unsafe" // For go:linkname.
)

// tls13CipherSuites is the order of preference of crypto/tls, which has no setting for it but keeps this variable for such use.
//
//go:linkname tls13CipherSuites crypto/tls.defaultCipherSuitesTLS13
var tls13CipherSuites []uint16

// PreferChaCha20 makes every TLS 1.3 endpoint of the process prefer ChaCha20-Poly1305, except in FIPS 140 mode. Its state is
// the key, whereas the two AES-GCM ciphers of a connection take 1.7 KB. It must precede the first handshake.
// See journal/decisions/speed/server-cost.md.
func PreferChaCha20() {
	tls13CipherSuites = []uint16{tls.TLS_CHACHA20_POLY1305_SHA256, tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384}
}
