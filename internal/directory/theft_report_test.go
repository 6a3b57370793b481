package directory

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRetirementNeedsATheftReportThatStaysInForce(t *testing.T) {
	require := func(d *Directory, err error) *Directory {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	_, authority, _ := ed25519.GenerateKey(nil)
	_, nextAuthority, _ := ed25519.GenerateKey(nil)
	keys := []ed25519.PublicKey{derivePublicKey("0"), derivePublicKey("1"), derivePublicKey("2")}
	expectResult := func(d *Directory, stolenIndex int, expected error) {
		t.Helper()
		retirement := &pb.Event_KeyRetirement{KeyRetirement: &pb.KeyRetirement{StolenKeyId: event.ComputeKeyID(keys[stolenIndex])}}
		received := &event.Event{Stream: event.Stream{Origin: "a"}, Body: &pb.Event{KeyId: event.ComputeKeyID(keys[2]), Content: retirement}}
		if err := d.CheckTheftReport(received); !errors.Is(err, expected) {
			t.Errorf("the retirement of key %d gave %v, expected %v", stolenIndex, err, expected)
		}
	}
	first := require(CreateForRoomVersion(authority, event.RoomVersion4, Server{Name: "a", Address: "a:1", CurrentKey: keys[0]}))
	rotated := require(first.RotateKey(authority, "a", keys[1]))
	unreported := require(rotated.RotateKey(authority, "a", keys[2]))
	expectResult(unreported, 0, ErrUnreportedTheft)
	reportedOnce := require(require(rotated.ReportStolenKeys(authority, "a")).RotateKey(authority, "a", keys[2]))
	expectResult(reportedOnce, 0, nil)
	expectResult(reportedOnce, 1, ErrUnreportedTheft)
	reportedTwice := require(reportedOnce.ReportStolenKeys(authority, "a"))

	omitting := require(require(reportedOnce.ChangeAddress(authority, "a", "a:2")).ChangeAddress(authority, "a", "a:3"))
	for _, order := range [][2]*Directory{{reportedTwice, omitting}, {omitting, reportedTwice}} {
		holder := NewHolder(order[0], nil)
		if err := holder.Merge(order[1].Encode()); err != nil {
			t.Fatal(err)
		}
		expectResult(holder.Get(), 1, nil)
	}

	if err := require(reportedOnce.ReplaceAuthority(nextAuthority)).checkSuccession(reportedTwice); !errors.Is(err, ErrOmission) {
		t.Errorf("a new authority without the second report gave %v, expected ErrOmission", err)
	}
	for _, trusted := range []*Directory{first, rotated, unreported, reportedOnce, reportedTwice} {
		replaced := require(trusted.ReplaceAuthority(nextAuthority, reportedTwice))
		if err := replaced.checkSuccession(reportedTwice); err != nil {
			t.Errorf("the replacement of version %d gave %v, expected no error", trusted.GetVersion(), err)
		}
		expectResult(replaced, 0, nil)
		expectResult(replaced, 1, nil)
	}
}
