package gateway

import (
	"crypto/tls"
	"slices"
)

const (
	http1Protocol = "http/1.1"
	// delegatedCredentialExtension (RFC 9345) is in the ClientHello of Firefox, and in that of no other common browser.
	delegatedCredentialExtension = 34
)

// needsHTTP1 reports whether hello is from Firefox, which offers HTTP/2 for a WebSocket too. If the server selects that, Firefox
// waits for its settings, finds no WebSockets (RFC 8441) and connects again. P8: a failover has no time for those 4 round trips.
func needsHTTP1(hello *tls.ClientHelloInfo) bool {
	return slices.Contains(hello.Extensions, delegatedCredentialExtension) && slices.Contains(hello.SupportedProtos, http1Protocol)
}
