package gateway

import (
	"crypto/tls"
	"net"
	"testing"
)

// It is not parallel, because it changes a variable of crypto/tls.
func TestServerSelectsChaCha20AlthoughTheClientPrefersAES(t *testing.T) {
	settings := newTLSSettings(t.TempDir())
	roots := writeCertificate(t, settings, "a.example")
	certificate, err := LoadCertificate(settings)
	checkNoError(t, err)
	near, far := net.Pipe()
	defer near.Close()
	defer func(previous []uint16) { tls13CipherSuites = previous }(tls13CipherSuites)
	server := tls.Server(far, &tls.Config{
		Certificates: []tls.Certificate{*certificate}, SessionTicketsDisabled: true,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			PreferChaCha20() // The client has sent the default order by now.
			return nil, nil
		},
	})
	clientErrors := make(chan error)
	go func() {
		clientErrors <- tls.Client(near, &tls.Config{RootCAs: roots, ServerName: "a.example"}).Handshake()
	}()
	checkNoError(t, server.Handshake())
	checkNoError(t, <-clientErrors)
	if actual := server.ConnectionState().CipherSuite; actual != tls.TLS_CHACHA20_POLY1305_SHA256 {
		t.Errorf("the cipher suite is %s, expected ChaCha20-Poly1305", tls.CipherSuiteName(actual))
	}
}
