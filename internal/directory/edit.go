package directory

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
)

// maxInheritedVersion leaves a new authority half of the versions that a TOML integer can hold.
const maxInheritedVersion = 1 << 62

// Create returns version 1 of a directory that lists servers.
func Create(authority ed25519.PrivateKey, servers ...Server) (*Directory, error) {
	return sign(authority, 1, slices.Clone(servers))
}

// AddServer returns the next version, which also lists server.
func (d *Directory) AddServer(authority ed25519.PrivateKey, server Server) (*Directory, error) {
	return d.signSuccessor(authority, append(d.ListServers(), server))
}

// ChangeAddress returns the next version, in which the server name has address and otherAddresses.
func (d *Directory) ChangeAddress(authority ed25519.PrivateKey, name, address string, otherAddresses ...string) (*Directory, error) {
	return d.editServer(authority, name, func(server *Server) { server.Address, server.OtherAddresses = address, otherAddresses })
}

// RotateKey returns the next version, in which key is current for the server name and its previous
// key is retired. The server must hold the private half before that version is published.
func (d *Directory) RotateKey(authority ed25519.PrivateKey, name string, key ed25519.PublicKey) (*Directory, error) {
	return d.editServer(authority, name, func(server *Server) {
		server.RetiredKeys = append(slices.Clip(server.RetiredKeys), server.CurrentKey)
		server.CurrentKey = key
	})
}

// RevokeServer returns the next version, in which the server name is revoked. That is final.
func (d *Directory) RevokeServer(authority ed25519.PrivateKey, name string) (*Directory, error) {
	return d.editServer(authority, name, func(server *Server) { server.IsRevoked = true })
}

// ReplaceAuthority returns d under another authority, with the keys of the untrusted directories that servers have installed.
// It has the greatest version of them all. Servers exchange only newer versions, so their links stay up while they change
// to it one by one. A version above maxInheritedVersion is a thief's, and is ignored.
func (d *Directory) ReplaceAuthority(authority ed25519.PrivateKey, untrusted ...*Directory) (*Directory, error) {
	version, servers := uint64(0), d.ListServers()
	for _, installed := range append([]*Directory{d}, untrusted...) {
		servers = addForVerification(servers, installed)
		if installed.version <= maxInheritedVersion {
			version = max(version, installed.version)
		}
	}
	return sign(authority, cmp.Or(version, maxInheritedVersion), servers)
}

func (d *Directory) editServer(authority ed25519.PrivateKey, name string, edit func(*Server)) (*Directory, error) {
	if _, err := d.GetActiveServer(name); err != nil {
		return nil, err
	}
	index, _ := d.findIndex(name)
	servers := d.ListServers()
	edit(&servers[index])
	return d.signSuccessor(authority, servers)
}

func (d *Directory) signSuccessor(authority ed25519.PrivateKey, servers []Server) (*Directory, error) {
	if publicKey := authority.Public().(ed25519.PublicKey); !d.authority.Equal(publicKey) {
		return nil, fmt.Errorf("%w: the authority key has the public key %s, but the directory's authority is %s",
			ErrBadSignature, FormatPublicKey(publicKey), FormatPublicKey(d.authority))
	}
	return sign(authority, d.version+1, servers)
}

func sign(authority ed25519.PrivateKey, version uint64, servers []Server) (*Directory, error) {
	directory, err := newUnsigned(version, authority.Public().(ed25519.PublicKey), servers)
	if err != nil {
		return nil, err
	}
	return directory.attachSignature(ed25519.Sign(authority, directory.encodeStatement()))
}
