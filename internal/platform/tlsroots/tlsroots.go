// Package tlsroots loads the certificates that a command trusts.
package tlsroots

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"github.com/rollcall/rollcall/internal/platform/textfile"
)

// LoadConfig returns a client configuration that trusts the system's certificates, and those in the PEM file caFile unless that is "".
func LoadConfig(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return &tls.Config{}, nil
	}
	content, err := textfile.Read(caFile)
	if err != nil {
		return nil, err
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, fmt.Errorf("load the system's certificates: %w", err)
	}
	if !roots.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s has no PEM certificate", caFile)
	}
	return &tls.Config{RootCAs: roots}, nil
}
