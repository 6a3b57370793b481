// Package directory implements the signed, versioned list of a federation's servers.
//
// A Directory is immutable, and exists only with a valid signature of its authority. Only the
// current key of an unrevoked server authenticates a link. Every key that a server ever had stays
// listed, so that its old events stay verifiable. internal/federation/README.md describes the file.
package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
)

// Limits of one directory.
const (
	MaxFileSize = 1 << 20
	// maxArchivedFileSize replaces MaxFileSize for a local file, which may have an archive.
	maxArchivedFileSize = 1 << 30
	// maxKeysInForceSize bounds what one server's directories add to an archive. One file adds less, whatever it lists.
	maxKeysInForceSize = 8 << 20
	MaxServerCount     = limits.MaxServerCount
	MaxRetiredKeyCount = 100
	MaxAddressSize     = 260
	MaxAddressCount    = 8
)

var (
	// ErrMalformed marks a file or an edit that breaks a rule of the format.
	ErrMalformed = errors.New("malformed directory")
	// ErrBadSignature marks a file that the expected authority did not sign.
	ErrBadSignature = errors.New("bad directory signature")
	// ErrOutdated marks a directory that does not supersede the installed one.
	ErrOutdated = errors.New("outdated directory")
	// ErrUnknownServer marks a server name that the directory does not list.
	ErrUnknownServer = errors.New("unknown server")
	// ErrRevoked marks a server that the authority has revoked.
	ErrRevoked = errors.New("revoked server")
	// ErrKeyNotCurrent marks a key that is not the current key of its server.
	ErrKeyNotCurrent = errors.New("key is not current")
)

// Server is one entry of a Directory. Its slices are shared and must not be changed.
type Server struct {
	Name string
	// Address is the host:port of the federation listener.
	Address string
	// OtherAddresses are those of the server's other nodes.
	OtherAddresses []string
	CurrentKey     ed25519.PublicKey
	// RetiredKeys are the earlier keys, oldest first. They verify events and nothing else.
	RetiredKeys []ed25519.PublicKey
	// LastStolenKey is nil, or the one of RetiredKeys up to which the server must retire its keys in each room.
	LastStolenKey ed25519.PublicKey
	IsRevoked     bool
}

// ListAddresses returns Address and OtherAddresses.
func (s Server) ListAddresses() []string { return append([]string{s.Address}, s.OtherAddresses...) }

// Directory is one verified version of the list.
type Directory struct {
	version   uint64
	authority ed25519.PublicKey
	// minimumRoomVersion is zero for event.RoomVersion3, which the signed file omits.
	minimumRoomVersion uint32
	servers            []Server // sorted by name
	signature          []byte
	encoded            []byte // the canonical file, without the archive
	// archiveDigest is "" if there is no archive. archive is nil in a result of Parse or ParseSelfSigned.
	archiveDigest string
	archive       keyArchive
	// omission is set if servers has keys or revocations of earlier versions that the file lacks.
	omission error
	// original and retained are set with omission: the directory as it was signed, and those other versions.
	original *Directory
	retained []*Directory
}

// GetVersion returns the version, which starts at 1 and grows with every edit.
func (d *Directory) GetVersion() uint64 { return d.version }

// GetMinimumRoomVersion returns the room version that every server must support, and that new rooms have by default.
func (d *Directory) GetMinimumRoomVersion() uint32 {
	return max(d.minimumRoomVersion, event.RoomVersion3)
}

// GetAuthority returns the public key that signed the directory.
func (d *Directory) GetAuthority() ed25519.PublicKey { return d.authority }

// Encode returns the signed file in its canonical form, as links carry it: without the archive. The caller must not change it.
func (d *Directory) Encode() []byte { return d.encoded }

// ListServers returns every server, revoked ones included, sorted by name.
func (d *Directory) ListServers() []Server { return slices.Clone(d.servers) }

// GetServer returns the entry of name, which may be revoked.
func (d *Directory) GetServer(name string) (Server, bool) {
	index, ok := d.findIndex(name)
	if !ok {
		return Server{}, false
	}
	return d.servers[index], true
}

// IsActive reports whether d lists serverName and has not revoked it.
func (d *Directory) IsActive(serverName string) bool {
	server, isListed := d.GetServer(serverName)
	return isListed && !server.IsRevoked
}

// ListActive returns the names for which IsActive holds, sorted.
func (d *Directory) ListActive() (serverNames []string) {
	for _, server := range d.servers {
		if !server.IsRevoked {
			serverNames = append(serverNames, server.Name)
		}
	}
	return serverNames
}

// GetActiveServer returns the entry of name, or ErrUnknownServer or ErrRevoked.
func (d *Directory) GetActiveServer(name string) (Server, error) {
	server, ok := d.GetServer(name)
	switch {
	case !ok:
		return Server{}, fmt.Errorf("%w: directory version %d does not list %.80q", ErrUnknownServer, d.version, name)
	case server.IsRevoked:
		return Server{}, fmt.Errorf("%w: directory version %d revokes %q", ErrRevoked, d.version, name)
	}
	return server, nil
}

// LookupKeys is an event.KeyLookup. It includes retired and archived keys, and those of revoked servers.
func (d *Directory) LookupKeys(origin string, keyID uint32) (matches []ed25519.PublicKey) {
	server, _ := d.GetServer(origin)
	for _, keys := range [...][]ed25519.PublicKey{{server.CurrentKey}, server.RetiredKeys, d.archive[origin]} {
		for _, key := range keys {
			if key != nil && event.ComputeKeyID(key) == keyID {
				matches = append(matches, key)
			}
		}
	}
	return matches
}

// AuthenticateServer returns nil if key is the current key of the unrevoked server name.
func (d *Directory) AuthenticateServer(name string, key ed25519.PublicKey) error {
	server, err := d.GetActiveServer(name)
	if err != nil {
		return err
	}
	if !server.CurrentKey.Equal(key) {
		return fmt.Errorf("%w: server %q presented key %s, but directory version %d names %s",
			ErrKeyNotCurrent, name, FormatPublicKey(key), d.version, FormatPublicKey(server.CurrentKey))
	}
	return nil
}

// SelectSigningKey returns the one of keys that the directory names as current for the server name,
// whether or not that server is revoked.
func (d *Directory) SelectSigningKey(name string, keys []ed25519.PrivateKey) (ed25519.PrivateKey, error) {
	server, ok := d.GetServer(name)
	if !ok {
		_, err := d.GetActiveServer(name)
		return nil, err
	}
	for _, key := range keys {
		if bytes.Equal(key[ed25519.SeedSize:], server.CurrentKey) {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%w: directory version %d names key %s for server %q, which is not among its %d signing keys",
		ErrKeyNotCurrent, d.version, FormatPublicKey(server.CurrentKey), name, len(keys))
}

func (d *Directory) findIndex(name string) (int, bool) {
	return slices.BinarySearchFunc(d.servers, name, func(server Server, name string) int { return strings.Compare(server.Name, name) })
}

// newUnsigned returns a directory without a signature. It takes ownership of servers, and sorts and validates
// them.
func newUnsigned(version uint64, minimumRoomVersion uint32, authority ed25519.PublicKey, servers []Server) (*Directory, error) {
	if version == 0 {
		return nil, fmt.Errorf("%w: version must be at least 1", ErrMalformed)
	}
	if minimumRoomVersion == event.RoomVersion3 {
		minimumRoomVersion = 0
	} else if minimumRoomVersion != 0 && (minimumRoomVersion < event.RoomVersion3 || minimumRoomVersion > event.LatestRoomVersion) {
		return nil, fmt.Errorf("%w: minimum_room_version is %d, and this release supports %d to %d", ErrMalformed, minimumRoomVersion, event.RoomVersion3, event.LatestRoomVersion)
	}
	if len(servers) > MaxServerCount {
		return nil, fmt.Errorf("%w: it lists %d servers, limit is %d", ErrMalformed, len(servers), MaxServerCount)
	}
	slices.SortFunc(servers, func(a, b Server) int { return strings.Compare(a.Name, b.Name) })
	keyOwners := make(map[string]string, len(servers))
	for index, server := range servers {
		if err := event.ValidateServerName(server.Name); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		if index > 0 && servers[index-1].Name == server.Name {
			return nil, fmt.Errorf("%w: server %q is listed twice", ErrMalformed, server.Name)
		}
		if err := errors.Join(validateAddresses(server.ListAddresses()), validateKeys(server, keyOwners)); err != nil {
			return nil, fmt.Errorf("%w: server %q: %w", ErrMalformed, server.Name, err)
		}
	}
	return &Directory{version: version, minimumRoomVersion: minimumRoomVersion, authority: authority, servers: servers}, nil
}

// validateKeys checks the keys of server and adds them to keyOwners.
func validateKeys(server Server, keyOwners map[string]string) error {
	if count := len(server.RetiredKeys); count > MaxRetiredKeyCount {
		return fmt.Errorf("it has %d retired keys, limit is %d", count, MaxRetiredKeyCount)
	}
	if stolen := server.LastStolenKey; stolen != nil && (!server.hasKey(stolen) || stolen.Equal(server.CurrentKey)) {
		return fmt.Errorf("last_stolen_key %s is not one of its retired keys", FormatPublicKey(stolen))
	}
	keyIDs := map[uint32]bool{}
	for _, key := range server.listKeys() {
		if len(key) != ed25519.PublicKeySize {
			return fmt.Errorf("a public key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
		}
		if owner, isUsed := keyOwners[string(key)]; isUsed {
			return fmt.Errorf("key %s is already listed for server %q", FormatPublicKey(key), owner)
		}
		keyID := event.ComputeKeyID(key)
		if keyIDs[keyID] {
			return fmt.Errorf("two keys have the key ID %08x; generate another key", keyID)
		}
		keyOwners[string(key)], keyIDs[keyID] = server.Name, true
	}
	return nil
}

func validateAddresses(addresses []string) (err error) {
	if len(addresses) > MaxAddressCount {
		return fmt.Errorf("it has %d addresses, limit is %d", len(addresses), MaxAddressCount)
	}
	for _, address := range addresses {
		err = errors.Join(err, ValidateAddress(address))
	}
	return err
}

// ValidateAddress accepts host:port in printable ASCII.
func ValidateAddress(address string) error {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	isForbidden := func(r rune) bool { return r <= ' ' || r > '~' || r == '/' }
	if splitErr != nil || portErr != nil || host == "" || port == 0 || len(address) > MaxAddressSize || strings.ContainsFunc(address, isForbidden) {
		return fmt.Errorf("address %.80q must be host:port, with a port from 1 to 65535, in at most %d ASCII characters", address, MaxAddressSize)
	}
	return nil
}
