package directory

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
)

// ErrOmission marks a directory that lacks a key or a revocation of an earlier one. It does not supersede that one.
var ErrOmission = fmt.Errorf("%w: every key and revocation must stay listed", ErrOutdated)

func (s Server) listKeys() []ed25519.PublicKey {
	return append(slices.Clip(s.RetiredKeys), s.CurrentKey)
}

func (s Server) hasKey(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(s.listKeys(), func(listed ed25519.PublicKey) bool { return listed.Equal(key) })
}

// listMissingKeys returns the keys of earlier that s lacks.
func (s Server) listMissingKeys(earlier Server) []ed25519.PublicKey {
	return slices.DeleteFunc(earlier.listKeys(), s.hasKey)
}

// checkSuccession returns ErrOmission unless d has every key of earlier, which stored events may need. It must have every
// revocation too, unless it is from a new authority, which may undo those of a thief. Stored retirements need the theft reports, so
// a new authority may omit one only for a key that it makes current or archives.
func (d *Directory) checkSuccession(earlier *Directory) error {
	if d.minimumRoomVersion < earlier.minimumRoomVersion && d.authority.Equal(earlier.authority) {
		return fmt.Errorf("%w, but version %d omits minimum_room_version %d, which the installed version %d has", ErrOmission, d.version, earlier.minimumRoomVersion, earlier.version)
	}
	for _, previous := range earlier.servers {
		server, isListed := d.GetServer(previous.Name)
		var omitted string
		isArchived := func(key ed25519.PublicKey) bool { return d.archive.hasKey(previous.Name, key) }
		switch missingKeys := slices.DeleteFunc(server.listMissingKeys(previous), isArchived); {
		case !isListed && len(missingKeys) > 0:
			omitted = "the entry"
		case len(missingKeys) > 0:
			omitted = "the key " + FormatPublicKey(missingKeys[0])
		case previous.IsRevoked && !server.IsRevoked && d.authority.Equal(earlier.authority):
			omitted = "the revocation"
		case previous.LastStolenKey != nil && (!server.mergeTheftReports(previous).Equal(server.LastStolenKey) ||
			server.LastStolenKey == nil && d.authority.Equal(earlier.authority)):
			omitted = "the stolen key"
		default:
			continue
		}
		return fmt.Errorf("%w, but version %d omits %s of server %q, which the installed version %d has", ErrOmission, d.version, omitted, previous.Name, earlier.version)
	}
	for name, keys := range earlier.archive {
		server, _ := d.GetServer(name)
		if slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return !server.hasKey(key) && !d.archive.hasKey(name, key) }) {
			return fmt.Errorf("%w, but version %d omits an archived key of server %q, which the installed version %d has", ErrOmission, d.version, name, earlier.version)
		}
	}
	return nil
}

// ListRetained returns the other signed versions whose keys or revocations d keeps in force, although its file omits
// them. The caller must not change the result.
func (d *Directory) ListRetained() []*Directory { return d.retained }

// retainOmitted returns the file of d, with the servers, keys and revocations of earlier in force too. Both must have one authority.
func (d *Directory) retainOmitted(earlier *Directory) *Directory {
	omission := d.checkSuccession(earlier)
	if omission == nil {
		return d
	}
	merged := *d
	merged.servers, merged.omission = d.ListServers(), omission
	merged.minimumRoomVersion = max(d.minimumRoomVersion, earlier.minimumRoomVersion)
	merged.original, merged.retained = cmp.Or(d.original, d), slices.Clip(d.retained)
	for _, source := range append(slices.Clip(earlier.retained), cmp.Or(earlier.original, earlier)) {
		isListed := slices.ContainsFunc(merged.retained, func(listed *Directory) bool { return bytes.Equal(listed.signature, source.signature) })
		if !isListed && merged.original.checkSuccession(source) != nil {
			merged.retained = append(merged.retained, source)
		}
	}
	for _, previous := range earlier.servers {
		index, isListed := merged.findIndex(previous.Name)
		if !isListed {
			merged.servers = slices.Insert(merged.servers, index, previous)
			continue
		}
		server, other := merged.servers[index], previous
		if previous.hasKey(server.CurrentKey) { // A retired key never authenticates again.
			server.CurrentKey, server.RetiredKeys, other = previous.CurrentKey, previous.RetiredKeys, server
		}
		server.RetiredKeys = slices.Concat(server.RetiredKeys, server.listMissingKeys(other))
		server.IsRevoked = server.IsRevoked || previous.IsRevoked
		server.LastStolenKey = server.mergeTheftReports(merged.servers[index], previous)
		merged.servers[index] = server
	}
	return &merged
}

// checkRetainedSize keeps a thief's series of directories from filling the memory, or the archive of the next authority.
func (d *Directory) checkRetainedSize() error {
	if size := indexServerKeys(d.servers).computeEncodedSize(); size > maxKeysInForceSize {
		return fmt.Errorf("%w: the keys of conflicting versions would take %d bytes, limit is %d; the authority's key is probably stolen", ErrMalformed, size, maxKeysInForceSize)
	}
	return nil
}

// addForVerification returns servers with the keys of untrusted, in a form that verifies events and authenticates no link:
// a further server is revoked, and a further key is retired.
func addForVerification(servers []Server, untrusted *Directory) []Server {
	for _, other := range untrusted.servers {
		index := slices.IndexFunc(servers, func(server Server) bool { return server.Name == other.Name })
		if index < 0 {
			other.IsRevoked = true
			servers = append(servers, other)
		} else {
			servers[index].RetiredKeys = slices.Concat(servers[index].RetiredKeys, servers[index].listMissingKeys(other))
		}
	}
	return servers
}
