package directory

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// maxInheritedVersion leaves a new authority half of the versions that a TOML integer can hold.
const maxInheritedVersion = 1 << 62

// Create returns version 1 of a directory that lists servers, which must support the latest room version.
func Create(authority ed25519.PrivateKey, servers ...Server) (*Directory, error) {
	return CreateForRoomVersion(authority, event.LatestRoomVersion, servers...)
}

// CreateForRoomVersion is Create with another minimum room version.
func CreateForRoomVersion(authority ed25519.PrivateKey, minimumRoomVersion uint32, servers ...Server) (*Directory, error) {
	return sign(authority, 1, minimumRoomVersion, slices.Clone(servers), nil)
}

// RaiseMinimumRoomVersion returns the next version, in which every server must support roomVersion. That is final, because
// rooms can then be upgraded to it.
func (d *Directory) RaiseMinimumRoomVersion(authority ed25519.PrivateKey, roomVersion uint32) (*Directory, error) {
	if roomVersion <= d.GetMinimumRoomVersion() {
		return nil, fmt.Errorf("the minimum room version is %d, and can only be raised", d.GetMinimumRoomVersion())
	}
	raised := *d
	raised.minimumRoomVersion = roomVersion
	return raised.signSuccessor(authority, d.ListServers())
}

// AddServer returns the next version, which also lists server.
func (d *Directory) AddServer(authority ed25519.PrivateKey, server Server) (*Directory, error) {
	if _, isListed := d.findIndex(server.Name); !isListed && len(d.archive[server.Name]) > 0 {
		return nil, fmt.Errorf("%w: the archive has keys of %q, so a new server needs another name", ErrRevoked, server.Name)
	}
	return d.signSuccessor(authority, append(d.ListServers(), server))
}

// ChangeAddress returns the next version, in which the server name has address and otherAddresses.
func (d *Directory) ChangeAddress(authority ed25519.PrivateKey, name, address string, otherAddresses ...string) (*Directory, error) {
	return d.editServer(authority, name, func(server *Server) { server.Address, server.OtherAddresses = address, otherAddresses })
}

// RotateKey returns the next version, in which key is current for the server name and its previous
// key is retired. The server must hold the private half before that version is published.
func (d *Directory) RotateKey(authority ed25519.PrivateKey, name string, key ed25519.PublicKey) (*Directory, error) {
	if d.archive.hasKey(name, key) {
		return nil, fmt.Errorf("%w: key %s of server %q is in the archive; generate another key", ErrMalformed, FormatPublicKey(key), name)
	}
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
// The keys go to the archive unless they can be listed within half of each limit.
func (d *Directory) ReplaceAuthority(authority ed25519.PrivateKey, untrusted ...*Directory) (*Directory, error) {
	version, minimumRoomVersion, sources := uint64(0), uint32(0), append([]*Directory{d}, untrusted...)
	for _, source := range sources {
		minimumRoomVersion = max(minimumRoomVersion, source.minimumRoomVersion)
		if source.version <= maxInheritedVersion {
			version = max(version, source.version)
		}
	}
	listing := d
	for _, installed := range untrusted {
		merged, err := sign(authority, 1, minimumRoomVersion, addForVerification(listing.ListServers(), installed), nil)
		if err != nil || !merged.isWithinHalfLimits() {
			listing = d
			break
		}
		listing = merged
	}
	archive := keyArchive{}
	for _, source := range sources {
		archive.addMissingKeys(source.archive, listing)
		archive.addMissingKeys(indexServerKeys(source.servers), listing)
	}
	const maxArchiveSize = maxArchivedFileSize - 2*MaxFileSize
	if size := archive.computeEncodedSize(); size > maxArchiveSize {
		return nil, fmt.Errorf("%w: the archive has %d bytes, limit is %d", ErrMalformed, size, maxArchiveSize)
	}
	servers := listing.ListServers()
	for index := range servers {
		for _, installed := range untrusted { // Rooms may have retirements that only its reports permit.
			other, _ := installed.GetServer(servers[index].Name)
			servers[index].LastStolenKey = servers[index].mergeTheftReports(other)
		}
	}
	return sign(authority, cmp.Or(version, maxInheritedVersion), minimumRoomVersion, servers, archive)
}

func (d *Directory) isWithinHalfLimits() bool {
	return len(d.encoded) <= MaxFileSize/2 && len(d.servers) <= MaxServerCount/2 &&
		!slices.ContainsFunc(d.servers, func(server Server) bool { return len(server.RetiredKeys) > MaxRetiredKeyCount/2 })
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
	if d.archiveDigest != "" && d.archive == nil {
		return nil, fmt.Errorf("%w: version %d was parsed without its archive", ErrMalformed, d.version)
	}
	return sign(authority, d.version+1, d.minimumRoomVersion, servers, d.archive)
}

func sign(authority ed25519.PrivateKey, version uint64, minimumRoomVersion uint32, servers []Server, archive keyArchive) (*Directory, error) {
	directory, err := newUnsigned(version, minimumRoomVersion, authority.Public().(ed25519.PublicKey), servers)
	if err != nil {
		return nil, err
	}
	directory.archive, directory.archiveDigest = archive, archive.computeDigest()
	return directory.attachSignature(ed25519.Sign(authority, directory.encodeStatement()))
}
