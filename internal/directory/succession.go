package directory

import (
	"crypto/ed25519"
	"fmt"
	"slices"
)

// ErrOmission marks a directory that lacks a key or a revocation of an earlier one. It does not supersede that one.
var ErrOmission = fmt.Errorf("%w: every key and revocation must stay listed", ErrOutdated)

func (s Server) listKeys() []ed25519.PublicKey {
	return append(slices.Clip(s.RetiredKeys), s.CurrentKey)
}

// listMissingKeys returns the keys of earlier that s lacks.
func (s Server) listMissingKeys(earlier Server) []ed25519.PublicKey {
	return slices.DeleteFunc(earlier.listKeys(), func(key ed25519.PublicKey) bool {
		return slices.ContainsFunc(s.listKeys(), func(listed ed25519.PublicKey) bool { return listed.Equal(key) })
	})
}

// checkSuccession returns ErrOmission unless d has every key of earlier, which stored events may need. It must have every
// revocation too, unless it is from a new authority, which may undo those of a thief.
func (d *Directory) checkSuccession(earlier *Directory) error {
	for _, previous := range earlier.servers {
		server, isListed := d.GetServer(previous.Name)
		var omitted string
		switch missingKeys := server.listMissingKeys(previous); {
		case !isListed:
			omitted = "the entry"
		case len(missingKeys) > 0:
			omitted = "the key " + FormatPublicKey(missingKeys[0])
		case previous.IsRevoked && !server.IsRevoked && d.authority.Equal(earlier.authority):
			omitted = "the revocation"
		default:
			continue
		}
		return fmt.Errorf("%w, but version %d omits %s of server %q, which the installed version %d has", ErrOmission, d.version, omitted, previous.Name, earlier.version)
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
