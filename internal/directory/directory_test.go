package directory

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
)

var authority = deriveKey("authority")

func deriveKey(label string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(label))
	return ed25519.NewKeyFromSeed(seed[:])
}

func derivePublicKey(label string) ed25519.PublicKey {
	return deriveKey(label).Public().(ed25519.PublicKey)
}

func newServer(name string) Server {
	return Server{Name: name, Address: name + ":8448", CurrentKey: derivePublicKey(name)}
}

func mustEdit(directory *Directory, err error) *Directory {
	if err != nil {
		panic(err)
	}
	return directory
}

// createExample returns version 3, in which "a" has rotated to the key "a2" and "b" is revoked.
func createExample() *Directory {
	example := mustEdit(Create(authority, newServer("b"), newServer("a")))
	example = mustEdit(example.RotateKey(authority, "a", derivePublicKey("a2")))
	return mustEdit(example.RevokeServer(authority, "b"))
}

func expectError(t *testing.T, err, expected error, expectedText string) {
	t.Helper()
	if !errors.Is(err, expected) || err != nil && !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected %v containing %q", err, expected, expectedText)
	}
}

func TestOldKeysVerifyEventsButNotLinks(t *testing.T) {
	example := createExample()
	for _, test := range []struct {
		server, key string
		expected    error
	}{{"a", "a2", nil}, {"a", "a", ErrKeyNotCurrent}, {"b", "b", ErrRevoked}, {"c", "c", ErrUnknownServer}} {
		key := derivePublicKey(test.key)
		expectError(t, example.AuthenticateServer(test.server, key), test.expected, test.server)
		if found := isKeyFound(example, test.server, key); found != (test.server != "c") {
			t.Errorf("isKeyFound(%q, %q) returned %t", test.server, test.key, found)
		}
	}
	if len(example.LookupKeys("b", event.ComputeKeyID(derivePublicKey("a")))) > 0 {
		t.Error("the key of a verifies events of b")
	}
}

func TestSelectSigningKey(t *testing.T) {
	keys := []ed25519.PrivateKey{deriveKey("a"), deriveKey("a2"), deriveKey("a3")}
	if key, err := createExample().SelectSigningKey("a", keys); err != nil || !key.Equal(keys[1]) {
		t.Errorf("SelectSigningKey did not return the current key: %v", err)
	}
	_, err := createExample().SelectSigningKey("a", keys[:1])
	expectError(t, err, ErrKeyNotCurrent, "not among its 1 signing keys")
}

func TestLayoutDoesNotAffectSignature(t *testing.T) {
	clean := string(createExample().Encode())
	for name, text := range map[string]string{
		"CRLF":             strings.ReplaceAll(clean, "\n", "\r\n"),
		"BOM":              "\ufeff" + clean,
		"spaces":           strings.ReplaceAll(clean, "\n", " \t\n  "),
		"spaces in values": strings.ReplaceAll(clean, "= '", "= ' "),
		"comment":          clean + "# Zürich\n",
	} {
		if parsed, err := Parse([]byte(text), derivePublicKey("authority")); err != nil || string(parsed.Encode()) != clean {
			t.Errorf("%s: the file does not load like the clean one: %v", name, err)
		}
	}
}

func TestParseNamesTheCause(t *testing.T) {
	clean := string(createExample().Encode())
	for _, test := range []struct {
		old, new     string
		expected     error
		expectedText string
	}{
		{"version = 3", "version = 4", ErrBadSignature, "changed after signing"},
		{"a:8448", "a:8449", ErrBadSignature, "changed after signing"},
		{"revoked = true", "", ErrBadSignature, "changed after signing"},
		{"retired_keys", "#", ErrBadSignature, "changed after signing"},
		{"format = 1", "format = 2", ErrMalformed, "format is 2"},
		{"version = 3", "version = ", ErrMalformed, "line 3"},
		{"revoked", "revokd", ErrMalformed, `field "revokd" is unknown`},
		{"revoked = true", "revoked = [{a = 1}]", ErrMalformed, `field "revoked" is unknown or has the wrong structure`},
		{"revoked", "revoked.a", ErrMalformed, `field "revoked" is unknown or has the wrong structure`},
		{"[[server]]", "[server]", ErrMalformed, `line 8: field "server"`},
		{"name = 'a'", "name = 'ä'", ErrMalformed, `server name "ä"`},
		{"name = 'a'", "name = 'b'", ErrMalformed, "listed twice"},
		{"a:8448", "a", ErrMalformed, "must be host:port"},
		{"current_key = '", "current_key = 'x", ErrMalformed, "current_key"},
	} {
		_, err := Parse([]byte(strings.Replace(clean, test.old, test.new, 1)), derivePublicKey("authority"))
		expectError(t, err, test.expected, test.expectedText)
	}
	_, err := Parse([]byte(clean), derivePublicKey("other"))
	expectError(t, err, ErrBadSignature, "signed by authority")
}

func TestFirstUnknownFieldEndsParsing(t *testing.T) {
	var content []byte
	for index := 0; len(content) < MaxFileSize-20; index++ {
		content = fmt.Appendf(content, "k%x=1\n", index)
	}
	_, err := ParseSelfSigned(content)
	expectError(t, err, ErrMalformed, `line 1: field "k0"`)
}

func TestInvalidEditsAreRefused(t *testing.T) {
	example := createExample()
	_, err := example.AddServer(deriveKey("other"), newServer("c"))
	expectError(t, err, ErrBadSignature, "the directory's authority")
	_, err = example.RotateKey(authority, "a", derivePublicKey("a"))
	expectError(t, err, ErrMalformed, "already listed")
	_, err = example.ChangeAddress(authority, "b", "b:1")
	expectError(t, err, ErrRevoked, `"b"`)
	_, err = example.RevokeServer(authority, "c")
	expectError(t, err, ErrUnknownServer, `"c"`)
}

func TestLimits(t *testing.T) {
	for excess, expected := range []error{nil, ErrMalformed} {
		var servers []Server
		for index := range MaxServerCount + excess {
			servers = append(servers, newServer(fmt.Sprint("s", index)))
		}
		_, err := Create(authority, servers...)
		expectError(t, err, expected, "2001 servers")

		server := newServer("a")
		for _, other := range servers[:MaxRetiredKeyCount+excess] {
			server.RetiredKeys = append(server.RetiredKeys, other.CurrentKey)
		}
		_, err = Create(authority, server)
		expectError(t, err, expected, "101 retired keys")

		_, err = createExample().ChangeAddress(authority, "a", strings.Repeat("a", MaxAddressSize-2+excess)+":1")
		expectError(t, err, expected, "at most 260")

		content := createExample().Encode()
		_, err = ParseSelfSigned(append(bytes.Repeat([]byte{' '}, MaxFileSize+excess-len(content)), content...))
		expectError(t, err, expected, "limit is 1048576")
	}
}

func TestHolderInstallsOnlyNewerVersionsAndPersistsThem(t *testing.T) {
	first := mustEdit(Create(authority, newServer("a")))
	second := mustEdit(first.AddServer(authority, newServer("b")))
	diskErr := errors.New("disk is full")
	var persisted []byte
	holder := NewHolder(first, func(content []byte) error {
		persisted = content
		return diskErr
	})

	expectError(t, holder.Install(second.Encode()), nil, "")
	expectError(t, holder.GetSaveError(), diskErr, "version 2 is in use but not saved")
	diskErr, persisted = nil, nil
	holder.RetrySave()
	expectError(t, holder.GetSaveError(), nil, "")
	if holder.Get().GetVersion() != 2 || !bytes.Equal(persisted, second.Encode()) {
		t.Fatal("version 2 was not installed and persisted")
	}
	expectError(t, holder.Install(append([]byte("\n"), second.Encode()...)), nil, "")
	expectError(t, holder.Install(first.Encode()), ErrOutdated, "older")
	expectError(t, holder.Install(mustEdit(first.AddServer(authority, newServer("c"))).Encode()), ErrOutdated, "other content")
	expectError(t, holder.Install(mustEdit(sign(deriveKey("other"), 9, event.LatestRoomVersion, nil, nil)).Encode()), ErrBadSignature, "signed by")
}

func TestEditsKeepEveryKeyAndRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		current := mustEdit(Create(authority))
		owners := map[string]string{}
		for index, name := range rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c"}), 0, 10).Draw(t, "names") {
			label, previous := fmt.Sprint("key", index), current
			previousContent := previous.encodeStatement()
			switch server, isListed := current.GetServer(name); {
			case !isListed:
				current, owners[label] = mustEdit(current.AddServer(authority, Server{Name: name, Address: "[::1]:1", CurrentKey: derivePublicKey(label)})), name
			case server.IsRevoked:
			case rapid.Bool().Draw(t, "isRotation"):
				current, owners[label] = mustEdit(current.RotateKey(authority, name, derivePublicKey(label))), name
			default:
				current = mustEdit(current.RevokeServer(authority, name))
			}
			if !bytes.Equal(previous.encodeStatement(), previousContent) {
				t.Fatal("an edit changed its receiver")
			}
		}
		parsed := mustEdit(Parse(current.Encode(), derivePublicKey("authority")))
		for label, name := range owners {
			if !isKeyFound(parsed, name, derivePublicKey(label)) {
				t.Fatalf("server %q lost %s", name, label)
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	clean := createExample().Encode()
	f.Add(clean)
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := Parse(content, derivePublicKey("authority")); err == nil && !bytes.Equal(parsed.Encode(), clean) {
			t.Fatalf("accepted content that the authority did not sign:\n%s", parsed.Encode())
		}
	})
}

func TestOtherAddressesAreSignedAndOptional(t *testing.T) {
	example := createExample()
	if bytes.Contains(example.Encode(), []byte("other_addresses")) {
		t.Error("the first release would refuse a directory without servers of several nodes")
	}
	name := slices.DeleteFunc(example.ListServers(), func(server Server) bool { return server.IsRevoked })[0].Name
	edited := mustEdit(example.ChangeAddress(authority, name, "n1:1", "n2:1", "n3:1"))
	parsed, err := Parse(edited.Encode(), edited.GetAuthority())
	if server, _ := mustEdit(parsed, err).GetServer(name); !slices.Equal(server.ListAddresses(), []string{"n1:1", "n2:1", "n3:1"}) {
		t.Errorf("the server has the addresses %q", server.ListAddresses())
	}
	_, err = Parse(bytes.Replace(edited.Encode(), []byte("n3:1"), []byte("n4:1"), 1), edited.GetAuthority())
	expectError(t, err, ErrBadSignature, "changed after signing")
	_, err = example.ChangeAddress(authority, name, "n1:1", "n2")
	expectError(t, err, ErrMalformed, "must be host:port")
}
