package cluster

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/certificate"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// tokenLifetime outlasts any benchmark and any injected clock offset.
const tokenLifetime = 365 * 24 * time.Hour

// Server is one server of a Federation, or one node of it.
type Server struct {
	Index    int
	Name     string
	IsRemote bool
	// URL is the base URL of the device listener, which is at DeviceAddress.
	URL           string
	DeviceAddress string
	// FederationAddress is the address in the directory.
	FederationAddress string
	// Nodes has every node of the server. The first stands for the server in Federation.Servers.
	Nodes     []*Server
	NodeIndex int
	// NodeAddress is empty if the server has one node.
	NodeAddress string

	// Config has absolute paths; its DataDirectory holds the database. A change takes effect with
	// Prepare, or with WriteConfig and a restart.
	Config     config.Config
	ConfigFile string
	Secrets    *config.Secrets
	// Certificate is nil with UsePlainHTTP.
	Certificate *certificate.Pair

	// Process is `rollcall serve`. It must not be started for a remote server.
	Process

	federation *Federation
}

func (f *Federation) newNode(index int, name string, nodeIndex int, options NodeOptions, hasOtherNodes bool) (s *Server, err error) {
	processName := name
	if nodeIndex > 0 {
		processName = fmt.Sprintf("%s-node%d", name, nodeIndex)
	}
	options.Host = cmp.Or(options.Host, "127.0.0.1")
	options.ListenHost = cmp.Or(options.ListenHost, options.Host)
	locate := func(fileName string) string { return filepath.Join(f.options.RootDirectory, processName, fileName) }

	s = &Server{Index: index, Name: name, NodeIndex: nodeIndex, IsRemote: options.IsRemote, Config: config.NewDefault(), ConfigFile: locate("rollcall.toml"), federation: f}
	s.Secrets = &config.Secrets{
		SigningKeys:   []ed25519.PrivateKey{ed25519.NewKeyFromSeed(f.deriveKey("signing key " + name))},
		StorageSecret: f.deriveKey("storage secret " + name),
		TokenKey:      f.deriveKey("token key " + name),
		AdminToken:    hex.EncodeToString(f.deriveKey("admin token " + name)),
	}

	c := &s.Config
	c.ServerName, c.DataDirectory, c.KeyFile = name, locate(c.DataDirectory), locate(c.KeyFile)
	c.Federation.DirectoryFile = locate(c.Federation.DirectoryFile)
	c.Federation.DirectoryAuthority = config.PublicKey(f.DirectoryAuthority.Public().(ed25519.PublicKey))
	c.Federation.AddressOverrides = map[string]string{}
	s.DeviceAddress, c.Devices.ListenAddress, err = f.selectAddresses(options, options.DevicePort)
	if err != nil {
		return nil, err
	}
	s.FederationAddress, c.Federation.ListenAddress, err = f.selectAddresses(options, options.FederationPort)
	if err != nil {
		return nil, err
	}
	if hasOtherNodes {
		s.NodeAddress, c.Nodes.ListenAddress, err = f.selectAddresses(options, options.NodePort)
		if err != nil {
			return nil, err
		}
		c.Nodes.Address, c.Nodes.AddressOverrides = s.NodeAddress, map[string]string{}
	}
	s.URL = "http://" + s.DeviceAddress
	if !f.options.UsePlainHTTP {
		s.URL = "https://" + s.DeviceAddress
		c.Devices.CertificateFile, c.Devices.PrivateKeyFile = locate("certificate.pem"), locate("certificate.key")
		// A fault proxy on the local machine may stand in front of the listener.
		s.Certificate, err = f.IssueCertificate(processName, name, options.Host, "localhost", "127.0.0.1")
		if err != nil {
			return nil, err
		}
	}

	if hasOtherNodes && config.CheckSecureURL(s.URL) == nil {
		c.Nodes.DeviceURL = s.URL
	}
	s.Process = Process{
		Name:       processName,
		Command:    []string{f.options.Executable, "serve", "--config", s.ConfigFile},
		LogPath:    locate("server.log"),
		ReadyURL:   s.URL + "/readyz",
		HTTPClient: f.HTTPClient,
	}
	return s, nil
}

// Prepare writes the server's files and creates its first database. A server that was prepared
// before keeps its keys, directory and database, and only gets the current Config.
func (s *Server) Prepare() error {
	if _, err := os.Stat(s.ConfigFile); err == nil {
		return s.WriteConfig()
	}
	if s.NodeIndex > 0 { // It copies the database of the first node.
		return s.WriteFiles()
	}
	if err := store.Create(store.Options{Directory: s.Config.DataDirectory}); err != nil {
		return err
	}
	return s.WriteFiles()
}

// WriteFiles writes a new server's files without a database, for a caller that creates the
// database on another file system.
func (s *Server) WriteFiles() error {
	if err := os.MkdirAll(filepath.Dir(s.ConfigFile), 0o700); err != nil {
		return err
	}
	files := map[string][]byte{s.Config.Federation.DirectoryFile: s.federation.Directory.Encode()}
	if s.Config.Devices.HasTLS() {
		files[s.Config.Devices.CertificateFile] = s.Certificate.CertificatePEM
		files[s.Config.Devices.PrivateKeyFile] = s.Certificate.KeyPEM
	}
	for path, content := range files {
		if err := atomicfile.Replace(path, content, 0o600); err != nil {
			return err
		}
	}
	if err := config.CreateKeyFile(s.Config.KeyFile, s.Secrets); err != nil {
		return err
	}
	return s.WriteConfig()
}

// WriteConfig writes Config to ConfigFile.
func (s *Server) WriteConfig() error {
	if err := s.Config.Validate(); err != nil {
		return fmt.Errorf("configuration of %s: %w", s.Name, err)
	}
	return config.Write(s.ConfigFile, s.Config)
}

// FormatUserID returns the ID of the user localpart on this server.
func (s *Server) FormatUserID(localpart string) string { return "@" + localpart + ":" + s.Name }

// IssueNamedToken is IssueToken with a trusted name and a kind.
func (s *Server) IssueNamedToken(localpart string, profile event.Profile) (string, error) {
	return auth.IssueNamedToken(s.Secrets, s.FormatUserID(localpart), profile, time.Now().Add(tokenLifetime))
}

// IssueToken returns a token for the user localpart. It also works for a remote server.
func (s *Server) IssueToken(localpart string) (string, error) {
	return auth.IssueToken(s.Secrets, s.FormatUserID(localpart), time.Now().Add(tokenLifetime))
}

// NewDevice returns an SDK client for a device of the user localpart.
func (s *Server) NewDevice(localpart, deviceID string) (*client.Client, error) {
	token, err := s.IssueToken(localpart)
	if err != nil {
		return nil, err
	}
	return client.New(client.Options{ServerURL: s.URL, Token: client.NewStaticToken(token), DeviceID: deviceID, TLSConfig: s.federation.NewTLSConfig()})
}

// NewRoomClient returns a RoomService client that sends token.
func (s *Server) NewRoomClient(token string) rollcallv1connect.RoomServiceClient {
	return rollcallv1connect.NewRoomServiceClient(BearerClient{Client: s.HTTPClient, Token: token}, s.URL)
}

// NewAdminClient returns an AdminService client that sends the admin token.
func (s *Server) NewAdminClient() rollcallv1connect.AdminServiceClient {
	return rollcallv1connect.NewAdminServiceClient(BearerClient{Client: s.HTTPClient, Token: s.Secrets.AdminToken}, s.URL)
}

// BearerClient is a connect.HTTPClient that authenticates every request with Token.
type BearerClient struct {
	Client *http.Client
	Token  string
}

// Do sets the Authorization header of request and sends it.
func (c BearerClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+c.Token)
	return c.Client.Do(request)
}
