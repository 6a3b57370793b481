// Package certificate creates TLS certificates for the device listener: a self-signed one for a
// new server, and one per server under a common authority for a local federation. Keys are ECDSA
// P-256, because browsers reject Ed25519 certificates. Equal inputs give equal certificates.
package certificate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"time"
)

// Request describes the certificate to create.
type Request struct {
	// Seed determines the private key. It must be secret and have at least 128 bits of entropy.
	Seed       []byte
	CommonName string
	// Hosts are the DNS names and IP addresses of a server. A request without any is for an authority.
	Hosts               []string
	NotBefore, NotAfter time.Time
}

// Pair is a certificate with its private key.
type Pair struct {
	Certificate    *x509.Certificate
	CertificatePEM []byte
	KeyPEM         []byte

	key *ecdsa.PrivateKey
}

// Create returns a certificate that issuer signed, or a self-signed one if issuer is nil.
func Create(request Request, issuer *Pair) (*Pair, error) {
	// The digest is outside the curve's order with probability 2^-32.
	scalar := sha256.Sum256(request.Seed)
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	if err != nil {
		return nil, fmt.Errorf("derive the TLS key of %q: %w", request.CommonName, err)
	}
	publicKey, err := key.PublicKey.Bytes()
	if err != nil {
		return nil, fmt.Errorf("encode the TLS public key of %q: %w", request.CommonName, err)
	}
	template := buildTemplate(request, publicKey)
	parent, signingKey := template, key
	if issuer != nil {
		parent, signingKey = issuer.Certificate, issuer.key
	}
	// A nil random source selects deterministic signatures (RFC 6979).
	encoded, err := x509.CreateCertificate(nil, template, parent, &key.PublicKey, signingKey)
	if err != nil {
		return nil, fmt.Errorf("create the TLS certificate of %q: %w", request.CommonName, err)
	}
	parsed, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse the TLS certificate of %q: %w", request.CommonName, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode the TLS key of %q: %w", request.CommonName, err)
	}
	return &Pair{
		Certificate:    parsed,
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
		key:            key,
	}, nil
}

func buildTemplate(request Request, publicKey []byte) *x509.Certificate {
	digest := sha256.Sum256(publicKey)
	template := &x509.Certificate{
		SerialNumber:          new(big.Int).SetBytes(digest[:16]),
		Subject:               pkix.Name{CommonName: request.CommonName},
		NotBefore:             request.NotBefore,
		NotAfter:              request.NotAfter,
		BasicConstraintsValid: true,
	}
	if len(request.Hosts) == 0 {
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		return template
	}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, host := range request.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}
