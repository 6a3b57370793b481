package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

func isKeyFound(d *Directory, name string, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(d.LookupKeys(name, event.ComputeKeyID(key)), func(found ed25519.PublicKey) bool { return found.Equal(key) })
}

// generateServers returns count servers with arbitrary keys, whose names start with prefix.
func generateServers(prefix string, count, retiredKeyCount int) (servers []Server) {
	for index := range count {
		server := newServer(fmt.Sprintf("%s%d.test", prefix, index))
		for keyIndex := range retiredKeyCount {
			server.RetiredKeys = append(server.RetiredKeys, derivePublicKey(fmt.Sprint(server.Name, keyIndex)))
		}
		servers = append(servers, server)
	}
	return servers
}

// deriveCollidingKey returns other bytes with the key ID of key.
func deriveCollidingKey(key ed25519.PublicKey) ed25519.PublicKey {
	colliding := slices.Clone(key)
	colliding[len(colliding)-1]++
	return colliding
}

func newTestLocation(t *testing.T) Location {
	return Location{File: filepath.Join(t.TempDir(), "directory.toml"), DataDirectory: t.TempDir()}
}

func restartWithFile(location Location, content []byte, authority ed25519.PublicKey) (*Directory, error) {
	if err := os.WriteFile(location.File, content, 0o600); err != nil {
		return nil, err
	}
	return location.Read(authority)
}

func TestNewAuthorityCanEditAfterAThiefHasFilledTheDirectory(t *testing.T) {
	slow.SkipIfShort(t)
	stolen, replacement, honest := deriveKey("authority"), deriveKey("replacement"), newServer("a.test")
	trusted := mustEdit(Create(stolen, honest))
	rotated, renamed, colliding := generateServers("t", 1, MaxRetiredKeyCount)[0], honest, honest
	rotated.Name, renamed.Name, colliding.CurrentKey = honest.Name, "t.test", deriveCollidingKey(honest.CurrentKey)
	for name, versions := range map[string][][]Server{
		"servers":                  {append(generateServers("t", MaxServerCount-1, 0), honest)},
		"all but one server":       {append(generateServers("t", MaxServerCount-2, 0), honest)},
		"file size":                {generateServers("t", 200, MaxRetiredKeyCount)},
		"retired keys":             {{rotated}},
		"a key under another name": {{renamed}},
		"a key with the same ID":   {{colliding}},
		"several full directories": {generateServers("t", MaxServerCount, 0), generateServers("u", MaxServerCount, 0), {rotated}},
	} {
		t.Run(name, func(t *testing.T) {
			location, forged := newTestLocation(t), []*Directory{}
			for index, servers := range versions {
				forged = append(forged, mustEdit(sign(stolen, uint64(2+index), event.LatestRoomVersion, servers, nil)))
				if err := location.Write(forged[index].EncodeFile()); err != nil {
					t.Fatal(err)
				}
			}
			replaced := mustEdit(trusted.ReplaceAuthority(replacement, forged...))
			holder := NewHolder(mustEdit(restartWithFile(location, replaced.EncodeFile(), replaced.GetAuthority())), location.Write)
			edited := mustEdit(ReadFile(location.File, nil))
			for index, added := range generateServers("b", 3, 0) {
				edited = mustEdit(mustEdit(edited.AddServer(replacement, added)).RotateKey(replacement, honest.Name, derivePublicKey(fmt.Sprint("next", index))))
			}
			if err := errors.Join(holder.Install(edited.Encode()), holder.Publish(edited.EncodeFile()), holder.GetSaveError(), holder.GetOmission()); err != nil {
				t.Fatalf("install the edited directory: %v", err)
			}
			// A further replacement needs no file of the first thief.
			second := mustEdit(edited.ReplaceAuthority(deriveKey("second replacement")))
			for _, d := range []*Directory{holder.Get(), mustEdit(location.Read(replaced.GetAuthority())), mustEdit(restartWithFile(location, second.EncodeFile(), second.GetAuthority()))} {
				if err := d.AuthenticateServer(honest.Name, derivePublicKey("next2")); err != nil || !isKeyFound(d, honest.Name, honest.CurrentKey) {
					t.Fatalf("the current key of %s gives %v, or its first key is missing", honest.Name, err)
				}
				for _, server := range slices.Concat(versions...) {
					for _, key := range server.listKeys() {
						if !isKeyFound(d, server.Name, key) || d.AuthenticateServer(server.Name, key) == nil {
							t.Fatalf("key %s of %s must verify events and authenticate no link", FormatPublicKey(key), server.Name)
						}
					}
				}
			}
		})
	}
}

func createArchivedDirectory() *Directory {
	stolen, rotated := deriveKey("stolen"), generateServers("t", 2, MaxRetiredKeyCount)
	rotated[0].Name = "a.test"
	return mustEdit(mustEdit(Create(stolen, newServer("a.test"))).ReplaceAuthority(deriveKey("authority"), mustEdit(sign(stolen, 2, event.LatestRoomVersion, rotated, nil))))
}

func TestArchiveCannotBeChangedOrOmitted(t *testing.T) {
	authority, archived := deriveKey("authority"), createArchivedDirectory()
	location, content := newTestLocation(t), archived.EncodeFile()
	digestLine := fmt.Appendf(nil, "archive_digest = '%s'\n", archived.archiveDigest)
	for expectedText, changed := range map[string][]byte{
		"is missing":            archived.Encode(),
		"does not match":        bytes.Replace(content, []byte("\nt1.test "), []byte("\nt2.test "), 1),
		"changed after signing": bytes.Replace(archived.Encode(), digestLine, nil, 1),
	} {
		_, err := restartWithFile(location, changed, archived.GetAuthority())
		expectError(t, err, ErrBadSignature, expectedText)
	}
	_, err := restartWithFile(location, content[:len(content)-100], archived.GetAuthority())
	expectError(t, err, ErrMalformed, "archive")

	started := mustEdit(restartWithFile(location, bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n")), archived.GetAuthority()))
	if err := location.WriteCopy(started); err != nil {
		t.Fatal(err)
	}
	unarchived := mustEdit(sign(authority, 3, event.LatestRoomVersion, archived.ListServers(), nil))
	expectError(t, NewHolder(started, nil).Install(unarchived.Encode()), ErrMalformed, "archive_digest")
	second := mustEdit(unarchived.ReplaceAuthority(deriveKey("second")))
	_, err = restartWithFile(location, second.EncodeFile(), second.GetAuthority())
	expectError(t, err, ErrOmission, "archived key")
	second = mustEdit(unarchived.ReplaceAuthority(deriveKey("second"), started))
	mustEdit(restartWithFile(location, second.EncodeFile(), second.GetAuthority()))
}

func TestArchivedNamesAndKeysNeverAuthenticateAgain(t *testing.T) {
	authority, archived := deriveKey("authority"), createArchivedDirectory()
	_, err := archived.AddServer(authority, newServer("t1.test"))
	expectError(t, err, ErrRevoked, "another name")
	_, err = archived.RotateKey(authority, "a.test", archived.archive["a.test"][0])
	expectError(t, err, ErrMalformed, "generate another key")
	_, err = mustEdit(ParseSelfSigned(archived.Encode())).RevokeServer(authority, "a.test")
	expectError(t, err, ErrMalformed, "without its archive")
}

// Release 0.2 refuses the field archive_digest.
func TestReplacementThatFitsHasNoArchive(t *testing.T) {
	stolen := deriveKey("authority")
	trusted := mustEdit(Create(stolen, newServer("a.test")))
	replaced := mustEdit(trusted.ReplaceAuthority(deriveKey("replacement"), mustEdit(sign(stolen, 2, event.LatestRoomVersion, generateServers("t", 40, 2), nil))))
	if content := string(replaced.EncodeFile()); strings.Contains(content, "archive") || len(replaced.ListServers()) != 41 {
		t.Errorf("the replacement has an archive, or %d servers instead of 41", len(replaced.ListServers()))
	}
}

// The thief's later directory hides the signing key behind another with the same ID.
func TestEventVerifiesUnderAnyKeyWithItsID(t *testing.T) {
	stolen, signer := deriveKey("authority"), newServer("t.test")
	colliding := signer
	colliding.CurrentKey = deriveCollidingKey(signer.CurrentKey)
	first, second := mustEdit(sign(stolen, 2, event.LatestRoomVersion, []Server{signer}, nil)), mustEdit(sign(stolen, 3, event.LatestRoomVersion, []Server{colliding}, nil))
	body := event.NewMemberBody("@u:t.test", "@u:t.test", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")
	body.RoomId, body.Origin, body.Sequence = event.FormatRoomID(event.ID{}, "a.test"), signer.Name, 1
	body.Incarnation, body.ControlParents = make([]byte, 16), [][]byte{make([]byte, 32)}
	signed, err := event.Sign(body, deriveKey(signer.Name))
	if err != nil {
		t.Fatal(err)
	}
	replaced := mustEdit(mustEdit(Create(stolen, newServer("a.test"))).ReplaceAuthority(deriveKey("replacement"), second, first))
	for _, d := range []*Directory{second.retainOmitted(first), replaced} {
		if err := signed.VerifySignature(d.LookupKeys); err != nil {
			t.Errorf("with %d archived keys: %v", d.CountArchivedKeys(), err)
		}
	}
	expectError(t, signed.VerifySignature(second.LookupKeys), event.ErrBadSignature, "")
}

func TestThiefCannotMakeAServerRetainKeysWithoutBound(t *testing.T) {
	stolen := deriveKey("authority")
	trusted := mustEdit(Create(stolen, newServer("a.test")))
	for name, install := range map[string]func(*Holder, []byte) error{"newer versions": (*Holder).Install, "older versions": (*Holder).Merge} {
		holder, versionStep := NewHolder(mustEdit(sign(stolen, 100, event.LatestRoomVersion, trusted.ListServers(), nil)), nil), map[string]int{"newer versions": 1, "older versions": -1}[name]
		var err error
		for round := 1; round <= 8 && err == nil; round++ {
			servers := generateServers(fmt.Sprint(strings.Repeat("label.", 30), round, "t"), 10, MaxRetiredKeyCount)
			for index := range 140 { // Copies spare the derivation of keys.
				servers = append(servers, Server{Name: fmt.Sprint("c", index, servers[0].Name), Address: "t.test:1", CurrentKey: derivePublicKey(fmt.Sprint(round, index)), RetiredKeys: flipKeys(servers[0].RetiredKeys, index+1)})
			}
			err = install(holder, mustEdit(sign(stolen, uint64(100+round*versionStep), event.LatestRoomVersion, servers, nil)).Encode())
		}
		expectError(t, err, ErrMalformed, "authority's key is probably stolen")
		if size := indexServerKeys(holder.Get().servers).computeEncodedSize(); size > maxKeysInForceSize {
			t.Errorf("%s: the keys in force would archive to %d bytes, limit is %d", name, size, maxKeysInForceSize)
		}
	}
}

// flipKeys returns copies of keys whose first byte is XORed with mask.
func flipKeys(keys []ed25519.PublicKey, mask int) (flipped []ed25519.PublicKey) {
	for _, key := range keys {
		flipped = append(flipped, slices.Concat([]byte{key[0] ^ byte(mask)}, key[1:]))
	}
	return flipped
}
