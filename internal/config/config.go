// Package config reads and writes a server's two files: the configuration, which ROLLCALL_*
// environment variables override, and the key file, which holds its secrets. An error about a
// setting names the line or the variable that set it, and the cause.
package config

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/redact"
)

// Config is the content of the configuration file. The comment tags are that file's comments.
// A setting whose key ends in "_file" or "_directory" is a path, which Load makes absolute.
type Config struct {
	ServerName    string `toml:"server_name" comment:"This server's name in the directory, and the end of its user IDs (@user:server_name).\nIt cannot change later."`
	DataDirectory string `toml:"data_directory" comment:"Holds the database."`
	KeyFile       string `toml:"key_file" comment:"Holds this server's secrets, with mode 0600. Keep a copy on another machine."`

	Devices    Devices    `toml:"devices" comment:"The HTTPS listener for devices, the API, health checks, metrics and pages."`
	Federation Federation `toml:"federation" comment:"Links to other servers. They use the signing keys in key_file and need no certificate."`
	Nodes      Nodes      `toml:"nodes,omitempty" comment:"Makes this process one node of a server that has several. All nodes need the same key_file."`
	OIDC       OIDC       `toml:"oidc" comment:"Optional OpenID Connect provider. Tokens from 'rollcall token' work with or without it."`
	// OIDCNamespaces has further providers, by the namespace of their accounts. Use ListProviders.
	OIDCNamespaces map[string]*OIDC `toml:"oidc_namespaces,omitempty"`
	Retention      Retention        `toml:"retention,omitempty"`
	Limits         Limits           `toml:"limits" comment:"No limit delays a keep-alive or ends a running membership."`
	Log            Log              `toml:"log"`
	Debug          Debug            `toml:"debug" comment:"For profiling and fault injection. Leave these unset in production."`
}

// GetDirectoryLocation returns where the server keeps its directory.
func (c Config) GetDirectoryLocation() directory.Location {
	return directory.Location{File: c.Federation.DirectoryFile, DataDirectory: c.DataDirectory}
}

// GetLocalSocketName returns the name under which commands on the same machine reach the server.
func (c Config) GetLocalSocketName() string { return c.ServerName + " " + c.Devices.ListenAddress }

// ReadDirectory returns the newest directory that the server has stored.
func (c Config) ReadDirectory() (*directory.Directory, error) {
	return c.GetDirectoryLocation().Read(c.Federation.DirectoryAuthority)
}

// Devices configures the device listener.
type Devices struct {
	ListenAddress   string `toml:"listen_address" comment:"host:port. An empty host means every interface."`
	CertificateFile string `toml:"certificate_file" comment:"PEM certificate chain and private key, read again when they change. Without them the\nlistener speaks plain HTTP, which needs a loopback listen_address or is_behind_proxy."`
	PrivateKeyFile  string `toml:"private_key_file"`
	IsBehindProxy   bool   `toml:"is_behind_proxy" comment:"Set only if a reverse proxy terminates TLS and nothing else can reach listen_address."`
	// HasWildcardDomain gives reconnecting browsers priority over new joiners on a busy server that terminates TLS
	// itself. It is off by default because it needs a DNS record and a certificate from the operator. See
	// journal/decisions/failures/resume-mark.md.
	HasWildcardDomain bool `toml:"has_wildcard_domain" comment:"Set if DNS and the certificate cover *.HOST, where HOST is the name that devices dial.\nBrowsers that reconnect then pass new joiners on a busy server."`
}

// HasTLS reports whether the listener terminates TLS itself.
func (d Devices) HasTLS() bool { return d.CertificateFile != "" }

// Federation configures the links to other servers.
type Federation struct {
	ListenAddress      string            `toml:"listen_address" comment:"host:port. An empty host means every interface."`
	DirectoryFile      string            `toml:"directory_file" comment:"The signed list of the federation's servers. If it is read-only, newer versions go to data_directory."`
	DirectoryAuthority PublicKey         `toml:"directory_authority" comment:"The public key that signs the directory, in base64."`
	AddressOverrides   map[string]string `toml:"address_overrides,inline" comment:"Addresses to dial instead of those in the directory: {'b.example' = '10.0.0.2:8448'}."`
}

// Nodes configures one node of a server that has several. An empty Address means that the server has one node.
type Nodes struct {
	Address   string   `toml:"address" comment:"The host:port at which the other nodes reach this one."`
	Addresses []string `toml:"addresses" comment:"The address of every voting node, this one included if it votes."`
	// It is omitted when false, so that the previous release reads a new file.
	ServesOnlyDevices bool              `toml:"serves_only_devices,omitempty" comment:"This node neither votes nor stores, and is not in addresses."`
	DeviceURL         string            `toml:"device_url" comment:"The URL at which devices reach this node. They learn those of all nodes, and turn to another when one fails.\nLeave it empty behind a load balancer."`
	ListenAddress     string            `toml:"listen_address" comment:"host:port, if it differs from address."`
	AddressOverrides  map[string]string `toml:"address_overrides,inline" comment:"Addresses to dial instead of those of other nodes."`
}

// Retention says when the server deletes attendance. Its zero value deletes nothing.
type Retention struct {
	CallEventDays int `toml:"call_event_days" comment:"A stay is deleted this many days after it has ended. 0 keeps it for ever."`
}

// GetPeriod returns zero if call events never expire.
func (r Retention) GetPeriod() time.Duration { return time.Duration(r.CallEventDays) * 24 * time.Hour }

// Limits bounds what one account, all of them or one peer can make the server do.
type Limits struct {
	MaxCallSize           int `toml:"max_call_size" comment:"This server's devices cannot join a call that has this many members."`
	MaxDeviceCount        int `toml:"max_device_count" comment:"Devices of this server that are in a call. Each needs one open file."`
	MaxDevicesPerUser     int `toml:"max_devices_per_user" comment:"Devices of one account that are in a call."`
	MaxConnectionsPerUser int `toml:"max_connections_per_user" comment:"Open WebSockets of one account, including dead ones that have not timed out yet."`
	MaxRoomsPerUser       int `toml:"max_rooms_per_user" comment:"Rooms that one account has joined."`
	MaxPacketsPerSecond   int `toml:"max_packets_per_second" comment:"Packets that this node may send to devices. With 0 it finds its limit from packet loss, at the cost of some retransmissions."`
	MirrorQuotaMiB        int `toml:"mirror_quota_mib" comment:"Disk space for the encrypted log of each peer that this server mirrors."`
	RequestsPerSecond     int `toml:"requests_per_second" comment:"API calls, joins, updates and identity requests of one account: the sustained rate and the burst."`
	RequestBurst          int `toml:"request_burst"`
}

// Log configures logging.
type Log struct {
	Level  slog.Level `toml:"level" comment:"DEBUG, INFO, WARN or ERROR."`
	Format string     `toml:"format" comment:"text or json."`
}

// NewLogger returns a logger that writes to output with this level and format.
func (l Log) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: l.Level, ReplaceAttr: redactAttribute}
	if l.Format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// redactAttribute covers the message too, which may be that of a library.
func redactAttribute(_ []string, attribute slog.Attr) slog.Attr {
	switch value := attribute.Value.Any().(type) {
	case string, error:
		attribute.Value = slog.StringValue(redact.RemoveSecrets(fmt.Sprint(value)))
	}
	return attribute
}

// Debug holds the settings for profiling and fault injection.
type Debug struct {
	PprofAddress        string   `toml:"pprof_address" comment:"A loopback host:port that serves /debug/pprof/."`
	WallClockOffset     Duration `toml:"wall_clock_offset" comment:"Added to the calendar time, such as '-5m'."`
	WallClockOffsetFile string   `toml:"wall_clock_offset_file" comment:"A file with a further offset, which can change while the server runs."`
}

// NewDefault returns the value of every setting that the file omits.
func NewDefault() Config {
	return Config{
		DataDirectory: "data",
		KeyFile:       "rollcall.key",
		Devices:       Devices{ListenAddress: ":8443"},
		Federation:    Federation{ListenAddress: ":8448", DirectoryFile: "directory.toml"},
		OIDC:          OIDC{UserClaim: "sub"},
		Limits: Limits{
			MaxCallSize:           20_000,
			MaxDeviceCount:        50_000,
			MaxDevicesPerUser:     32,
			MaxConnectionsPerUser: 256,
			MaxRoomsPerUser:       10_000,
			MirrorQuotaMiB:        64 << 10,
			RequestsPerSecond:     100,
			RequestBurst:          2_000,
		},
		Log: Log{Level: slog.LevelInfo, Format: "text"},
	}
}

const fileHeader = `# Rollcall server configuration. Relative paths are relative to this file.
# An environment variable overrides each setting: ROLLCALL_SERVER_NAME, ROLLCALL_LOG_LEVEL and so on.

`

// Encode returns the commented configuration file for c.
func (c Config) Encode() ([]byte, error) {
	if c.Federation.AddressOverrides == nil {
		c.Federation.AddressOverrides = map[string]string{} // The encoder omits a nil map and its comment.
	}
	body, err := toml.Marshal(c)
	if err != nil {
		return nil, fmt.Errorf("encode configuration: %w", err)
	}
	return append([]byte(fileHeader), body...), nil
}

// Write creates or replaces the configuration file at path. It does not validate c.
func Write(path string, c Config) error {
	content, err := c.Encode()
	if err != nil {
		return err
	}
	return atomicfile.Replace(path, content, 0o600)
}

// Duration is a time.Duration that is written as text, such as "1m30s".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(strings.TrimSpace(string(text)))
	*d = Duration(parsed)
	return err
}

// PublicKey is an Ed25519 public key that is written as base64.
type PublicKey ed25519.PublicKey

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return base64.StdEncoding.AppendEncode(nil, k), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Empty text is no key.
func (k *PublicKey) UnmarshalText(text []byte) (err error) {
	*k = nil
	if len(text) > 0 {
		*k, err = decodeKey(string(text))
	}
	return err
}

// keySize is the size of every key in both files: Ed25519 public keys and seeds, and symmetric keys.
const keySize = 32

// decodeKey accepts both base64 alphabets, with or without padding. Its error omits the text.
func decodeKey(text string) ([]byte, error) {
	text = strings.NewReplacer("-", "+", "_", "/").Replace(strings.TrimRight(strings.TrimSpace(text), "="))
	key, err := base64.RawStdEncoding.DecodeString(text)
	if err != nil || len(key) != keySize {
		return nil, fmt.Errorf("expected a key of %d bytes in base64", keySize)
	}
	return key, nil
}
