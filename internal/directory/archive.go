package directory

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/rollcall/rollcall/internal/event"
)

// archiveHeader is the line that starts the last section of a file with a keyArchive.
const archiveHeader = "\n[archive]\n"

// keyArchive has, by server name, the keys of a previous authority's directories that do not fit the limits of the format.
// They count as retired keys. The directory signs its digest, which is constant for one authority. So every
// server has it from the file that it was configured with, and no link carries it.
type keyArchive map[string][]ed25519.PublicKey

func (a keyArchive) hasKey(name string, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(a[name], func(archived ed25519.PublicKey) bool { return archived.Equal(key) })
}

// addMissingKeys adds the keys of added that neither the archive nor the servers of listing have.
func (a keyArchive) addMissingKeys(added keyArchive, listing *Directory) {
	for name, keys := range added {
		server, _ := listing.GetServer(name)
		for _, key := range keys {
			if !server.hasKey(key) && !a.hasKey(name, key) {
				a[name] = append(a[name], key)
			}
		}
	}
}

// indexServerKeys returns the current and retired keys of servers.
func indexServerKeys(servers []Server) keyArchive {
	keys := make(keyArchive, len(servers))
	for _, server := range servers {
		keys[server.Name] = server.listKeys()
	}
	return keys
}

// encodeLines returns one line "NAME KEY" for each key, in name order.
func (a keyArchive) encodeLines() (lines []byte) {
	for _, name := range slices.Sorted(maps.Keys(a)) {
		for _, key := range a[name] {
			lines = fmt.Appendf(lines, "%s %s\n", name, FormatPublicKey(key))
		}
	}
	return lines
}

// computeEncodedSize returns the length of encodeLines without allocating it.
func (a keyArchive) computeEncodedSize() (size int) {
	keySize := len(FormatPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize)))
	for name, keys := range a {
		size += len(keys) * (len(name) + keySize + len(" \n"))
	}
	return size
}

// computeDigest returns the SHA-256 of encodeLines in hexadecimal, or "" for an empty archive.
func (a keyArchive) computeDigest() string {
	if len(a) == 0 {
		return ""
	}
	digest := sha256.Sum256(a.encodeLines())
	return hex.EncodeToString(digest[:])
}

// EncodeFile returns Encode followed by the archive, if there is one. The caller must not change it.
func (d *Directory) EncodeFile() []byte {
	if len(d.archive) == 0 {
		return d.encoded
	}
	return slices.Concat(d.encoded, []byte(archiveHeader+"keys = '''\n"), d.archive.encodeLines(), []byte("'''\n"))
}

// CountArchivedKeys returns the number of keys in the archive.
func (d *Directory) CountArchivedKeys() (count int) {
	for _, keys := range d.archive {
		count += len(keys)
	}
	return count
}

// ParseFile reverses EncodeFile. text has LF line ends. A nil authority accepts the one that the file names.
func ParseFile(text []byte, authority ed25519.PublicKey) (parsed *Directory, err error) {
	signedPart, section, _ := bytes.Cut(text, []byte(archiveHeader))
	if authority == nil {
		parsed, err = ParseSelfSigned(signedPart)
	} else {
		parsed, err = Parse(signedPart, authority)
	}
	if err != nil {
		return nil, err
	}
	if parsed.archive, err = decodeArchive(section); err != nil {
		return nil, fmt.Errorf("%w: archive: %w", ErrMalformed, err)
	}
	if parsed.archive.computeDigest() != parsed.archiveDigest {
		return nil, fmt.Errorf("%w: the [archive] section is missing or does not match archive_digest; use the authority's complete file", ErrBadSignature)
	}
	return parsed, nil
}

func decodeArchive(section []byte) (keyArchive, error) {
	var fields struct {
		Keys string `toml:"keys"`
	}
	if err := toml.NewDecoder(bytes.NewReader(section)).DisallowUnknownFields().Decode(&fields); err != nil {
		return nil, err
	}
	archive := keyArchive{}
	for line := range strings.Lines(strings.TrimSpace(fields.Keys)) {
		name, keyText, _ := strings.Cut(strings.TrimSpace(line), " ")
		key, err := ParsePublicKey(keyText)
		if err = errors.Join(err, event.ValidateServerName(name)); err != nil {
			return nil, err
		}
		archive[name] = append(archive[name], key)
	}
	return archive, nil
}
