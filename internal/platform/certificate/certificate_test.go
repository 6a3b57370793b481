package certificate

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"
)

func createPair(t *testing.T, seed string, issuer *Pair, hosts ...string) *Pair {
	t.Helper()
	validFrom := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	pair, err := Create(Request{Seed: []byte(seed), CommonName: seed, Hosts: hosts, NotBefore: validFrom, NotAfter: validFrom.AddDate(100, 0, 0)}, issuer)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM); err != nil {
		t.Fatal(err)
	}
	return pair
}

func TestCertificateVerifiesOnlyForItsHostsAndIssuer(t *testing.T) {
	authority := createPair(t, "authority", nil)
	issued := createPair(t, "issued", authority, "a.test", "127.0.0.1")
	selfSigned := createPair(t, "self-signed", nil, "b.test")
	for _, test := range []struct {
		leaf, root *Pair
		host       string
		isValid    bool
	}{
		{issued, authority, "a.test", true},
		{issued, authority, "127.0.0.1", true},
		{issued, authority, "b.test", false},
		{selfSigned, selfSigned, "b.test", true},
		{selfSigned, authority, "b.test", false},
		// Trusting a server's self-signed certificate does not make that server an authority.
		{createPair(t, "subordinate", selfSigned, "c.test"), selfSigned, "c.test", false},
	} {
		roots := x509.NewCertPool()
		roots.AddCert(test.root.Certificate)
		_, err := test.leaf.Certificate.Verify(x509.VerifyOptions{Roots: roots, DNSName: test.host})
		if (err == nil) != test.isValid {
			t.Errorf("%s under %s for %s: error = %v, expected validity %t",
				test.leaf.Certificate.Subject, test.root.Certificate.Subject, test.host, err, test.isValid)
		}
	}
}

func TestEqualRequestsGiveEqualCertificates(t *testing.T) {
	if !bytes.Equal(createPair(t, "seed", nil).CertificatePEM, createPair(t, "seed", nil).CertificatePEM) {
		t.Error("two certificates from one seed differ")
	}
}
