package directory

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/rollcall/rollcall/internal/platform/textfile"
)

const (
	formatVersion = 1
	fileHeader    = "# A signed Rollcall directory. Change it with `rollcall directory`.\n"
)

// The fields of fileContent and fileServer.
var (
	topLevelFields = []string{"format", "version", "minimum_room_version", "authority", "archive_digest", "signature"}
	serverFields   = []string{"name", "address", "other_addresses", "current_key", "retired_keys", "last_stolen_key", "revoked"}
)

type fileContent struct {
	Format             uint64       `toml:"format"`
	Version            uint64       `toml:"version"`
	MinimumRoomVersion uint32       `toml:"minimum_room_version,omitempty"`
	Authority          string       `toml:"authority"`
	ArchiveDigest      string       `toml:"archive_digest,omitempty"`
	Signature          string       `toml:"signature"`
	Servers            []fileServer `toml:"server,omitempty"`
}

type fileServer struct {
	Name           string   `toml:"name"`
	Address        string   `toml:"address"`
	OtherAddresses []string `toml:"other_addresses,omitempty"`
	CurrentKey     string   `toml:"current_key"`
	RetiredKeys    []string `toml:"retired_keys,omitempty"`
	LastStolenKey  string   `toml:"last_stolen_key,omitempty"`
	IsRevoked      bool     `toml:"revoked,omitempty"`
}

// FormatPublicKey returns key in standard base64.
func FormatPublicKey(key ed25519.PublicKey) string { return base64.StdEncoding.EncodeToString(key) }

// ParsePublicKey reverses FormatPublicKey, and ignores surrounding spaces.
func ParsePublicKey(text string) (ed25519.PublicKey, error) {
	key, err := base64.StdEncoding.DecodeString(strings.TrimSpace(text))
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("public key %.80q must be %d bytes in base64", text, ed25519.PublicKeySize)
	}
	return key, nil
}

// Parse decodes a file and checks that authority signed it.
func Parse(content []byte, authority ed25519.PublicKey) (*Directory, error) {
	directory, err := ParseSelfSigned(content)
	if err != nil {
		return nil, err
	}
	if !directory.authority.Equal(authority) {
		return nil, fmt.Errorf("%w: signed by authority %s, expected %s", ErrBadSignature, FormatPublicKey(directory.authority), FormatPublicKey(authority))
	}
	return directory, nil
}

// ParseSelfSigned decodes a file and checks its signature under the authority that the file itself
// names. That shows that the file is intact, not that it can be trusted: servers use Parse.
func ParseSelfSigned(content []byte) (*Directory, error) {
	file, err := decodeFile(content)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	authority, err := ParsePublicKey(file.Authority)
	if err != nil {
		return nil, fmt.Errorf("%w: authority: %w", ErrMalformed, err)
	}
	servers := make([]Server, len(file.Servers))
	for index, entry := range file.Servers {
		servers[index], err = decodeServer(entry)
		if err != nil {
			return nil, fmt.Errorf("%w: server %.80q: %w", ErrMalformed, entry.Name, err)
		}
	}
	directory, err := newUnsigned(file.Version, file.MinimumRoomVersion, authority, servers)
	if err != nil {
		return nil, err
	}
	directory.archiveDigest = strings.TrimSpace(file.ArchiveDigest)
	if strings.Trim(directory.archiveDigest, "0123456789abcdef") != "" {
		return nil, fmt.Errorf("%w: archive_digest %.80q must be hexadecimal", ErrMalformed, file.ArchiveDigest)
	}
	signature, err := base64.StdEncoding.DecodeString(strings.TrimSpace(file.Signature))
	if err != nil || !ed25519.Verify(authority, directory.encodeStatement(), signature) {
		return nil, fmt.Errorf("%w: the content of version %d does not match its signature, so it was changed after signing", ErrBadSignature, file.Version)
	}
	return directory.attachSignature(signature)
}

func decodeFile(content []byte) (*fileContent, error) {
	if err := checkFileSize(content); err != nil {
		return nil, err
	}
	text, err := textfile.Decode(content)
	if err != nil {
		return nil, err
	}
	if err := checkFields(text); err != nil {
		return nil, err
	}
	file := &fileContent{}
	err = toml.NewDecoder(bytes.NewReader(text)).Decode(file)
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := syntax.Position()
		return nil, fmt.Errorf("line %d: %w", line, err)
	}
	if err == nil && file.Format != formatVersion {
		return nil, fmt.Errorf("format is %d, this program reads format %d", file.Format, formatVersion)
	}
	return file, err
}

// checkFields refuses the first field that the format lacks, and leaves syntax errors to the decoder.
// The decoder takes quadratic time in the number of distinct fields, and a file can come from a
// peer that is not authenticated yet.
func checkFields(text []byte) error {
	var parser unstable.Parser
	parser.Reset(text)
	knownFields := topLevelFields
	for parser.NextExpression() {
		expression := parser.Expression()
		keys := expression.Key()
		keys.Next()
		key := keys.Node()
		name, isKnown := string(key.Data), keys.IsLast()
		if expression.Kind == unstable.KeyValue {
			isKnown = isKnown && slices.Contains(knownFields, name) && isFlatValue(expression.Value())
		} else {
			isKnown, knownFields = isKnown && expression.Kind == unstable.ArrayTable && name == "server", serverFields
		}
		if !isKnown {
			return fmt.Errorf("line %d: field %.80q is unknown or has the wrong structure in format %d", parser.Shape(key.Raw).Start.Line, name, formatVersion)
		}
	}
	return nil
}

// isFlatValue accepts scalars and arrays of strings.
func isFlatValue(value *unstable.Node) bool {
	for children := value.Children(); children.Next(); {
		if children.Node().Kind != unstable.String {
			return false
		}
	}
	return true
}

func checkFileSize(content []byte) error {
	if len(content) > MaxFileSize {
		return fmt.Errorf("the file has %d bytes, limit is %d", len(content), MaxFileSize)
	}
	return nil
}

func decodeServer(entry fileServer) (Server, error) {
	server := Server{Name: strings.TrimSpace(entry.Name), Address: strings.TrimSpace(entry.Address), IsRevoked: entry.IsRevoked}
	for _, address := range entry.OtherAddresses {
		server.OtherAddresses = append(server.OtherAddresses, strings.TrimSpace(address))
	}
	for _, text := range entry.RetiredKeys {
		key, err := ParsePublicKey(text)
		if err != nil {
			return Server{}, fmt.Errorf("retired_keys: %w", err)
		}
		server.RetiredKeys = append(server.RetiredKeys, key)
	}
	var err error
	if entry.LastStolenKey != "" {
		if server.LastStolenKey, err = ParsePublicKey(entry.LastStolenKey); err != nil {
			return Server{}, fmt.Errorf("last_stolen_key: %w", err)
		}
	}
	server.CurrentKey, err = ParsePublicKey(entry.CurrentKey)
	if err != nil {
		return Server{}, fmt.Errorf("current_key: %w", err)
	}
	return server, nil
}

// encodeStatement returns the signed bytes, which do not depend on the layout of the file. No
// field can contain a space or a line end, so the encoding is unambiguous.
func (d *Directory) encodeStatement() []byte {
	statement := fmt.Appendf(nil, "rollcall.v1 directory\n%d\n", d.version)
	for _, server := range d.servers {
		statement = fmt.Appendf(statement, "%s %s %t %s", server.Name, server.Address, server.IsRevoked, FormatPublicKey(server.CurrentKey))
		for _, key := range server.RetiredKeys {
			statement = fmt.Appendf(statement, " %s", FormatPublicKey(key))
		}
		for _, address := range server.OtherAddresses { // An address has a colon, which no key has.
			statement = fmt.Appendf(statement, " %s", address)
		}
		statement = append(statement, '\n')
		if server.LastStolenKey != nil {
			statement = fmt.Appendf(statement, "last_stolen_key %s\n", FormatPublicKey(server.LastStolenKey))
		}
	}
	if d.archiveDigest != "" { // The line of a server has at least four fields.
		statement = fmt.Appendf(statement, "archive %s\n", d.archiveDigest)
	}
	if d.minimumRoomVersion != 0 {
		statement = fmt.Appendf(statement, "minimum_room_version %d\n", d.minimumRoomVersion)
	}
	return statement
}

// attachSignature completes an unsigned directory.
func (d *Directory) attachSignature(signature []byte) (*Directory, error) {
	file := fileContent{
		Format:             formatVersion,
		Version:            d.version,
		MinimumRoomVersion: d.minimumRoomVersion,
		Authority:          FormatPublicKey(d.authority),
		ArchiveDigest:      d.archiveDigest,
		Signature:          base64.StdEncoding.EncodeToString(signature),
	}
	for _, server := range d.servers {
		entry := fileServer{Name: server.Name, Address: server.Address, OtherAddresses: server.OtherAddresses, CurrentKey: FormatPublicKey(server.CurrentKey), IsRevoked: server.IsRevoked}
		entry.LastStolenKey = FormatPublicKey(server.LastStolenKey)
		for _, key := range server.RetiredKeys {
			entry.RetiredKeys = append(entry.RetiredKeys, FormatPublicKey(key))
		}
		file.Servers = append(file.Servers, entry)
	}
	body, err := toml.Marshal(file)
	d.signature, d.encoded = signature, append([]byte(fileHeader), body...)
	if err := errors.Join(err, checkFileSize(d.encoded)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return d, nil
}
