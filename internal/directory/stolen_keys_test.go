package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
)

func TestReportedTheftIsSignedAndStaysInForce(t *testing.T) {
	_, authority, _ := ed25519.GenerateKey(nil)
	stolen, _, _ := ed25519.GenerateKey(nil)
	next, _, _ := ed25519.GenerateKey(nil)
	require := func(d *Directory, err error) *Directory {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	expectRefusal := func(d *Directory, expected string) {
		t.Helper()
		if _, err := d.ReportStolenKeys(authority, "a"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ReportStolenKeys returned %v, expected %q", err, expected)
		}
	}
	first := require(CreateForRoomVersion(authority, event.RoomVersion3, Server{Name: "a", Address: "a:1", CurrentKey: stolen}))
	expectRefusal(first, "rotate its key first")
	rotated := require(first.RotateKey(authority, "a", next))
	expectRefusal(rotated, "minimum room version is 3")
	raised := require(rotated.RaiseMinimumRoomVersion(authority, event.RoomVersion4))
	reported := require(raised.ReportStolenKeys(authority, "a"))

	holder := NewHolder(require(Parse(reported.Encode(), reported.GetAuthority())), nil)
	if _, err := Parse(bytes.Replace(reported.Encode(), []byte("last_stolen_key"), []byte("#"), 1), reported.GetAuthority()); !errors.Is(err, ErrBadSignature) {
		t.Errorf("a file without its last_stolen_key gave %v, expected ErrBadSignature", err)
	}
	omitting := require(require(raised.ChangeAddress(authority, "a", "a:2")).ChangeAddress(authority, "a", "a:3"))
	if err := holder.Publish(omitting.Encode()); !errors.Is(err, ErrOmission) {
		t.Errorf("publishing a version without the theft gave %v, expected ErrOmission", err)
	}
	if err := holder.Install(omitting.Encode()); err != nil {
		t.Fatal(err)
	}
	if server, _ := holder.Get().GetServer("a"); !stolen.Equal(server.LastStolenKey) {
		t.Errorf("the stolen key is %x, expected %x", server.LastStolenKey, stolen)
	}
	stolenID, nextID := event.ComputeKeyID(stolen), event.ComputeKeyID(next)
	if !holder.IsEarlierKey("a", stolenID, nextID) || holder.IsEarlierKey("a", nextID, stolenID) || holder.IsEarlierKey("a", nextID+1, nextID) {
		t.Error("expected the stolen key to precede the current one, and an unknown key not to")
	}
}
