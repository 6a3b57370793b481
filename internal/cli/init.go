package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/certificate"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	"github.com/rollcall/rollcall/internal/store"
)

const (
	configFileName       = "rollcall.toml"
	authorityKeyFileName = "authority.key"
	// selfSignedLifetime is the longest that Apple's clients accept.
	selfSignedLifetime = 825 * 24 * time.Hour
)

type initCommand struct {
	Name            string            `arg:"" help:"The server's name, such as city.example. It ends every user ID and cannot change."`
	OutputDirectory string            `short:"o" placeholder:"DIR" xor:"location" help:"Where to write the files (default: the working directory)."`
	Authority       publicKeyArgument `placeholder:"KEY" help:"The public key of the federation's directory authority. Without it, this server starts a new federation."`
	Host            string            `help:"The DNS name or IP address at which others reach this machine (default: the server's name)."`
	ListenHost      string            `placeholder:"HOST" help:"The address of both listeners (default: every interface)."`
	DevicePort      uint16            `default:"8443" help:"The port for devices and the API."`
	FederationPort  uint16            `default:"8448" help:"The port for other servers."`
	CertificateFile string            `type:"path" placeholder:"FILE" and:"certificate" xor:"tls" help:"A PEM certificate chain for the device port. Without it, a self-signed one is created."`
	PrivateKeyFile  string            `type:"path" placeholder:"FILE" and:"certificate" help:"The certificate's private key."`
	BehindProxy     bool              `xor:"tls" help:"Speak plain HTTP on 127.0.0.1, to a reverse proxy that terminates TLS."`
	DatabaseOnly    bool              `help:"Only create an empty database, for a first start on an empty volume, or a server that has neither a backup nor a mirror."`
	Config          string            `short:"c" placeholder:"FILE" xor:"location" help:"The configuration file for --database-only (default: ROLLCALL_CONFIG, or rollcall.toml)."`
}

func (c *initCommand) Run(console *Console) error {
	if c.DatabaseOnly {
		return c.createEmptyDatabase(console)
	}
	if c.Config != "" {
		return errors.New("--config needs --database-only; use --output-directory for a new server")
	}
	secrets := config.GenerateSecrets()
	entry := directory.Server{Name: c.Name, Address: formatAddress(c.getHost(), c.FederationPort), CurrentKey: secrets.GetPublicKey()}
	created := c.buildConfig()
	if err := c.checkInputs(created, entry); err != nil {
		return err
	}

	if err := os.MkdirAll(c.resolvePath("."), 0o700); err != nil {
		return err
	}
	if err := config.CreateKeyFile(c.resolvePath(created.KeyFile), secrets); err != nil {
		return err
	}
	if c.isNewFederation() {
		first, err := createAuthority(c.resolvePath(authorityKeyFileName), c.resolvePath(created.Federation.DirectoryFile), event.LatestRoomVersion, entry)
		if err != nil {
			return err
		}
		created.Federation.DirectoryAuthority = config.PublicKey(first.GetAuthority())
	}
	if c.isSelfSigned() {
		if err := c.createCertificate(created.Devices); err != nil {
			return err
		}
	}
	if err := store.Create(store.Options{Directory: c.resolvePath(created.DataDirectory)}); err != nil {
		return err
	}
	if err := config.Write(c.resolvePath(configFileName), created); err != nil {
		return err
	}
	return c.printNextSteps(console, created, entry)
}

func (c *initCommand) createEmptyDatabase(console *Console) error {
	path := c.resolvePath(configFileName)
	if c.OutputDirectory == "" {
		path = cmp.Or(c.Config, os.Getenv("ROLLCALL_CONFIG"), path)
	}
	loaded, err := config.Load(path)
	if err != nil {
		return err
	}
	if loaded.ServerName != c.Name {
		return fmt.Errorf("%s configures server %q, not %q", path, loaded.ServerName, c.Name)
	}
	if err := checkHasDatabase(loaded); err != nil {
		return err
	}
	if err := store.Create(store.Options{Directory: loaded.DataDirectory}); err != nil {
		return err
	}
	console.printLine("Created an empty database in %s.", loaded.DataDirectory)
	return nil
}

func (c *initCommand) getHost() string       { return cmp.Or(c.Host, c.Name) }
func (c *initCommand) isNewFederation() bool { return c.Authority.key == nil }
func (c *initCommand) isSelfSigned() bool    { return c.CertificateFile == "" && !c.BehindProxy }

func (c *initCommand) resolvePath(name string) string { return filepath.Join(c.OutputDirectory, name) }

func formatAddress(host string, port uint16) string {
	return net.JoinHostPort(host, strconv.Itoa(int(port)))
}

// buildConfig returns the new server's configuration. Its paths are relative, so that the server's files can be
// moved together.
func (c *initCommand) buildConfig() config.Config {
	created := config.NewDefault()
	created.ServerName = c.Name
	created.Federation.ListenAddress = formatAddress(c.ListenHost, c.FederationPort)
	created.Federation.DirectoryAuthority = config.PublicKey(c.Authority.key)
	created.Devices = config.Devices{
		ListenAddress:   formatAddress(c.ListenHost, c.DevicePort),
		CertificateFile: cmp.Or(c.CertificateFile, "certificate.pem"),
		PrivateKeyFile:  cmp.Or(c.PrivateKeyFile, "certificate.key"),
	}
	if c.BehindProxy {
		created.Devices = config.Devices{ListenAddress: formatAddress("127.0.0.1", c.DevicePort), IsBehindProxy: true}
	}
	return created
}

// checkInputs finds every mistake before the first file is written.
func (c *initCommand) checkInputs(created config.Config, entry directory.Server) error {
	newPaths := []string{c.resolvePath(configFileName), c.resolvePath(created.KeyFile), c.resolvePath(created.DataDirectory)}
	if c.isNewFederation() {
		// The authority's key does not exist yet, so the server's own key substitutes for it during validation.
		created.Federation.DirectoryAuthority = config.PublicKey(entry.CurrentKey)
		newPaths = append(newPaths, c.resolvePath(authorityKeyFileName), c.resolvePath(created.Federation.DirectoryFile))
	}
	if c.isSelfSigned() {
		newPaths = append(newPaths, c.resolvePath(created.Devices.CertificateFile), c.resolvePath(created.Devices.PrivateKeyFile))
	}
	if c.DevicePort == c.FederationPort {
		return fmt.Errorf("--device-port and --federation-port are both %d", c.DevicePort)
	}
	if err := cmp.Or(created.Validate(), directory.ValidateAddress(entry.Address), checkAbsent(newPaths...)); err != nil {
		return err
	}
	if c.CertificateFile != "" {
		_, err := gateway.LoadCertificate(created.Devices)
		return err
	}
	return nil
}

func checkAbsent(paths ...string) error {
	var errs []error
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			errs = append(errs, fmt.Errorf("%s already exists, and this command replaces no file", path))
		}
	}
	return errors.Join(errs...)
}

func (c *initCommand) createCertificate(devices config.Devices) error {
	// The start date allows for clients whose clocks are behind.
	start := time.Now().Add(-24 * time.Hour)
	pair, err := certificate.Create(certificate.Request{
		Seed:       []byte(rand.Text()),
		CommonName: c.Name,
		Hosts:      []string{c.getHost(), "localhost", "127.0.0.1"},
		NotBefore:  start,
		NotAfter:   start.Add(selfSignedLifetime),
	}, nil)
	if err != nil {
		return err
	}
	return errors.Join(
		atomicfile.Create(c.resolvePath(devices.PrivateKeyFile), pair.KeyPEM, 0o600),
		atomicfile.Create(c.resolvePath(devices.CertificateFile), pair.CertificatePEM, 0o644),
	)
}

func (c *initCommand) printNextSteps(console *Console, created config.Config, entry directory.Server) error {
	table := terminal.NewTable(console.Stdout)
	addFile := func(name, description string) { table.AddRow("  "+c.resolvePath(name), description) }
	console.printLine("Created server %s:", c.Name)
	addFile(configFileName, "the configuration")
	addFile(created.KeyFile, "its secrets; keep a copy on another machine")
	addFile(created.DataDirectory, "the database")
	if c.isSelfSigned() {
		addFile(created.Devices.CertificateFile, "self-signed; replace it before real devices connect")
	}
	if c.isNewFederation() {
		addFile(created.Federation.DirectoryFile, "the directory of a new federation")
		addFile(authorityKeyFileName, "signs that directory; move it off this server")
	}
	if err := table.Flush(); err != nil {
		return err
	}

	console.printLine("")
	console.printLine("Attendance is kept for ever, unless you set call_event_days under [retention] in %s.", c.resolvePath(configFileName))
	if c.isNewFederation() {
		console.printLine("Other operators join this federation with:")
		console.printLine("  rollcall init NAME --authority %s", directory.FormatPublicKey([]byte(created.Federation.DirectoryAuthority)))
		console.printLine("Start the server with:")
	} else {
		console.printLine("Ask the federation's authority to run:")
		console.printLine("  %s", terminal.FormatCommand("rollcall", "directory", "add", entry.Name, entry.Address, directory.FormatPublicKey(entry.CurrentKey)))
		console.printLine("Save the directory file that it returns as %s, then start the server with:", c.resolvePath(created.Federation.DirectoryFile))
	}
	console.printLine("  %s", terminal.FormatCommand("rollcall", "serve", "--config", c.resolvePath(configFileName)))
	return nil
}
