// Package cluster sets up a federation for demos, tests and benchmarks, in three separate steps:
//
//  1. New derives every key, certificate and configuration, and the directory, in memory. Machines
//     that pass the same Secret, names and addresses get the same federation.
//  2. Prepare writes the files and the first database of the local servers. Before it, the caller
//     may change any Server's Config, for example to send its links through proxies.
//  3. Start runs each local server as a `rollcall serve` process, which its Process then controls.
//
// A simulation stops after the first or second step, and passes Config and Secrets to server.Run.
package cluster

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/certificate"
)

// Certificates have fixed dates, so that they are equal on every machine and valid in virtual time.
var (
	certificateStart = time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC)
	certificateEnd   = certificateStart.AddDate(100, 0, 0)
)

// Options describes a federation.
type Options struct {
	// RootDirectory gets one subdirectory for each local server. The caller removes it.
	RootDirectory string
	// MinimumRoomVersion is that of the directory, and so the default version of its rooms. Zero means the latest.
	MinimumRoomVersion uint32
	// Secret determines every key. Empty means random.
	Secret string
	// Executable is the rollcall binary that Start runs.
	Executable string
	// UsePlainHTTP turns off TLS on the device listeners, which needs loopback hosts.
	UsePlainHTTP bool
	// Servers has one element per server. make([]ServerOptions, n) describes n servers on loopback.
	Servers []ServerOptions
}

// ServerOptions describes one server.
type ServerOptions struct {
	// Name defaults to "serverINDEX.test".
	Name string
	// Host is the name or IP address at which others reach the server. It defaults to 127.0.0.1.
	Host string
	// ListenHost is the host of both listeners. It defaults to Host.
	ListenHost string
	// A zero port is reserved with ReservePort until Close. With both ports set, New opens no socket.
	DevicePort, FederationPort int
	// IsRemote marks a server that another machine prepares and runs. It needs both ports.
	IsRemote bool
	// With OtherNodes, the fields above describe the server's first node, whose NodePort is like the other ports.
	OtherNodes []NodeOptions
	NodePort   int
}

// Federation is a set of servers with a common directory and certificate authority.
type Federation struct {
	Servers []*Server
	// Directory is version 1, and DirectoryAuthority signs its successors.
	Directory          *directory.Directory
	DirectoryAuthority ed25519.PrivateKey
	// CertificateAuthority issued the certificate of every device listener. Prepare writes it to CAFile.
	CertificateAuthority *certificate.Pair
	CAFile               string
	// RootCAs holds CertificateAuthority, and HTTPClient trusts it.
	RootCAs    *x509.CertPool
	HTTPClient *http.Client

	options      Options
	reservations []*PortReservation
}

// New derives a federation. It writes no file and starts no process. The caller must call Close.
func New(options Options) (*Federation, error) {
	options.Secret = cmp.Or(options.Secret, rand.Text())
	f := &Federation{options: options, RootCAs: x509.NewCertPool()}
	f.HTTPClient = &http.Client{Transport: &http.Transport{TLSClientConfig: f.NewTLSConfig(), MaxIdleConnsPerHost: 16}}
	if err := f.deriveServers(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Launch calls New, Prepare and Start.
func Launch(ctx context.Context, options Options) (*Federation, error) {
	f, err := New(options)
	if err != nil {
		return nil, err
	}
	err = f.Prepare()
	if err == nil {
		err = f.Start(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *Federation) deriveServers() (err error) {
	f.options.RootDirectory, err = filepath.Abs(f.options.RootDirectory)
	if err != nil {
		return err
	}
	f.CAFile = filepath.Join(f.options.RootDirectory, "ca.pem")
	f.DirectoryAuthority = ed25519.NewKeyFromSeed(f.deriveKey("directory authority"))
	f.CertificateAuthority, err = f.IssueCertificate("Rollcall local federation")
	if err != nil {
		return err
	}
	f.RootCAs.AddCert(f.CertificateAuthority.Certificate)

	var entries []directory.Server
	for index, options := range f.options.Servers {
		server, err := f.newServer(index, options)
		if err != nil {
			return fmt.Errorf("server %d: %w", index, err)
		}
		f.Servers = append(f.Servers, server)
		entry := directory.Server{Name: server.Name, Address: server.FederationAddress, CurrentKey: server.Secrets.GetPublicKey()}
		for _, node := range server.Nodes[1:] {
			if !node.Config.Nodes.ServesOnlyDevices {
				entry.OtherAddresses = append(entry.OtherAddresses, node.FederationAddress)
			}
		}
		entries = append(entries, entry)
	}
	f.Directory, err = directory.CreateForRoomVersion(f.DirectoryAuthority, cmp.Or(f.options.MinimumRoomVersion, event.LatestRoomVersion), entries...)
	return err
}

func (f *Federation) deriveKey(label string) []byte {
	mac := hmac.New(sha256.New, []byte(f.options.Secret))
	mac.Write([]byte(label))
	return mac.Sum(nil)
}

// IssueCertificate returns a certificate for hosts that RootCAs accepts.
func (f *Federation) IssueCertificate(commonName string, hosts ...string) (*certificate.Pair, error) {
	return certificate.Create(certificate.Request{
		Seed:       f.deriveKey("certificate " + commonName),
		CommonName: commonName,
		Hosts:      hosts,
		NotBefore:  certificateStart,
		NotAfter:   certificateEnd,
	}, f.CertificateAuthority)
}

// NewTLSConfig returns a client configuration that trusts the device listeners.
func (f *Federation) NewTLSConfig() *tls.Config {
	return &tls.Config{RootCAs: f.RootCAs, MinVersion: tls.VersionTLS13}
}

// Prepare writes CAFile and prepares every local server.
func (f *Federation) Prepare() error {
	if err := os.MkdirAll(f.options.RootDirectory, 0o700); err != nil {
		return err
	}
	if err := atomicfile.Replace(f.CAFile, f.CertificateAuthority.CertificatePEM, 0o644); err != nil {
		return err
	}
	return f.forEachLocalNode((*Server).Prepare)
}

// Start starts every local server, and waits until all of them are ready.
func (f *Federation) Start(ctx context.Context) error {
	if err := f.forEachLocalNode((*Server).Start); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, server := range f.ListLocalNodes() {
		group.Go(func() error { return server.WaitUntilReady(ctx) })
	}
	return group.Wait()
}

// Stop stops every local server gracefully. It returns an error unless all exit with code 0.
func (f *Federation) Stop() error { return f.forEachLocalNode((*Server).Stop) }

// Close kills the servers that still run and releases their ports. It removes no file.
func (f *Federation) Close() error {
	errs := []error{f.forEachLocalNode(func(server *Server) error {
		server.Kill()
		return nil
	})}
	f.HTTPClient.CloseIdleConnections()
	for _, reservation := range f.reservations {
		errs = append(errs, reservation.Close())
	}
	f.reservations = nil
	return errors.Join(errs...)
}

// ListLocalServers returns the servers that are not remote.
func (f *Federation) ListLocalServers() []*Server {
	var local []*Server
	for _, server := range f.Servers {
		if !server.IsRemote {
			local = append(local, server)
		}
	}
	return local
}

// forEachLocalNode runs action for all local nodes at once, and returns the first error.
func (f *Federation) forEachLocalNode(action func(*Server) error) error {
	var group errgroup.Group
	for _, server := range f.ListLocalNodes() {
		group.Go(func() error { return action(server) })
	}
	return group.Wait()
}

// selectAddresses returns the public and the listening address for port, reserving a port if it is 0.
func (f *Federation) selectAddresses(options NodeOptions, port int) (public, listening string, err error) {
	if port == 0 {
		if options.IsRemote {
			return "", "", errors.New("a remote server needs DevicePort and FederationPort, and NodePort if it has several nodes")
		}
		reservation, err := ReservePort(options.ListenHost)
		if err != nil {
			return "", "", err
		}
		f.reservations = append(f.reservations, reservation)
		port = reservation.Port
	}
	return joinHostPort(options.Host, port), joinHostPort(options.ListenHost, port), nil
}
