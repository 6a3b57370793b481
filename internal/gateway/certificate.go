package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/textfile"
)

// LoadCertificate reads the listener's certificate chain and checks that the private key matches it.
func LoadCertificate(settings config.Devices) (*tls.Certificate, error) {
	chain, chainErr := textfile.Read(settings.CertificateFile)
	key, keyErr := textfile.Read(settings.PrivateKeyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return nil, fmt.Errorf("read TLS certificate: %w", err)
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, fmt.Errorf("load %s with %s: %w", settings.CertificateFile, settings.PrivateKeyFile, err)
	}
	return &certificate, nil
}

// CertificateWarningPeriod is how long before its expiry a certificate gets a warning.
const CertificateWarningPeriod = 14 * 24 * time.Hour

// GetCertificateExpiry returns that of the certificate in use. hasCertificate is false for plain HTTP.
func (g *Gateway) GetCertificateExpiry() (expiresAt time.Time, hasCertificate bool) {
	if g.certificate == nil {
		return time.Time{}, false
	}
	return g.certificate.current.Load().Leaf.NotAfter, true
}

// certificateReloader holds the last valid certificate that it read from the configured files.
type certificateReloader struct {
	settings config.Devices
	clock    clock.Clock
	logger   *slog.Logger
	current  atomic.Pointer[tls.Certificate]
}

func newCertificateReloader(options Options) (*certificateReloader, error) {
	certificate, err := LoadCertificate(options.Config.Devices)
	if err != nil {
		return nil, err
	}
	r := &certificateReloader{settings: options.Config.Devices, clock: options.Clock, logger: options.Logger}
	r.current.Store(certificate)
	promauto.With(options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "rollcall_gateway_certificate_expiry_timestamp_seconds",
		Help: "When the TLS certificate in use expires, in Unix time.",
	}, func() float64 { return float64(r.current.Load().Leaf.NotAfter.Unix()) })
	return r, nil
}

func (r *certificateReloader) newTLSConfig(limiter handshakeLimiter) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS12,
		GetCertificate:     func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return r.current.Load(), nil },
		GetConfigForClient: limiter.admitHandshake,
		// Devices reconnect all at once only after a restart, which loses the ticket keys.
		SessionTicketsDisabled: true,
		// A frame of up to 16 KiB is then one record and one system call. A device can use nothing
		// of a frame before its end, so smaller records would gain no latency.
		DynamicRecordSizingDisabled: true,
	}
}

// run reloads the certificate until ctx ends.
func (r *certificateReloader) run(ctx context.Context) {
	var loggedError string
	for clock.WaitForTick(ctx, r.clock, config.ReloadInterval) == nil {
		loaded, err := LoadCertificate(r.settings)
		if err != nil {
			if err.Error() != loggedError {
				r.logger.Warn("TLS certificate not reloaded; the previous one stays in use", "error", err)
			}
			loggedError = err.Error()
			continue
		}
		loggedError = ""
		if !slices.EqualFunc(loaded.Certificate, r.current.Load().Certificate, bytes.Equal) {
			r.current.Store(loaded)
			r.logger.Info("TLS certificate reloaded", "expires_at", loaded.Leaf.NotAfter)
		}
	}
}
