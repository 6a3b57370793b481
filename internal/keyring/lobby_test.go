package keyring

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

func newLobbyMember(handle, origin uint32) Member {
	return Member{Handle: handle, Origin: origin, ID: event.MembershipID{byte(handle), 1}, PublicKey: ComputePublicKey([32]byte{1: byte(handle)}), IsSender: true}
}

func newLobbyRing() *Ring {
	return New(Options{
		RoomID: testRoomID, ID: newLobbyMember(100, 1).ID, PrivateKey: [32]byte{1: 100}, RunBatch: runInOrder,
		FillRandom: func(secret []byte) { _, _ = rand.Read(secret) },
	})
}

func confirmOrigins(at clock.Time) []Confirmation {
	return []Confirmation{{Origin: 1, ConfirmedAt: at}, {Origin: 2, ConfirmedAt: at}}
}

func TestSharedSecretsGiveTheKeysOfAnAgreement(t *testing.T) {
	peer, prepared, cold := newLobbyMember(1, 1), newLobbyRing(), newLobbyRing()
	snapshot := Update{Members: []Member{peer, newLobbyMember(100, 1)}, Confirmations: confirmOrigins(clock.Epoch)}
	prepared.ApplySnapshot(clock.Epoch, snapshot)
	ComputeSharedSecrets(&prepared.options.PrivateKey, [][32]byte{peer.PublicKey}).ApplyTo(prepared)
	cold.ApplySnapshot(clock.Epoch, snapshot)
	cold.Poll(clock.Epoch)
	if actual, expected := prepared.findByHandle(1), cold.findByHandle(1); actual.sendKey != expected.sendKey || actual.receiveKey != expected.receiveKey {
		t.Error("the pairwise keys from a shared secret differ from those of the ring's own agreement")
	}
}

// The roster changes in any way between a lobby's last answer and the snapshot.
func TestDraftedGenerationFollowsTheSenderRules(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawAge := func(label string) time.Duration {
			return time.Duration(rapid.IntRange(0, 8000).Draw(t, label)) * time.Millisecond
		}
		writtenAt, ring, own := clock.Epoch, newLobbyRing(), newLobbyMember(100, 1)
		lobby := Update{WrittenAt: writtenAt, Members: []Member{own}, Confirmations: confirmOrigins(writtenAt)}
		lobby.Confirmations[1].ConfirmedAt = writtenAt.Add(-drawAge("confirmation age"))
		pressedAt := writtenAt.Add(drawAge("roster age"))
		now := pressedAt.Add(drawAge("join duration"))
		snapshot := Update{WrittenAt: now, Members: []Member{own}, Confirmations: confirmOrigins(now)}
		for handle := uint32(1); handle <= 5; handle++ {
			listed := newLobbyMember(handle, 1+handle%2)
			change := rapid.SampledFrom([]string{"none", "none", "none", "leave", "join", "block", "new handle"}).Draw(t, "change")
			if change != "join" {
				lobby.Members = append(lobby.Members, listed)
			}
			if listed.IsBlocked = change == "block"; change == "new handle" {
				listed.Handle += 10
			}
			if change != "leave" {
				snapshot.Members = append(snapshot.Members, listed)
			}
		}

		draft, isRouted := NewDraft(ring), rapid.Bool().Draw(t, "isRouted")
		draft.ApplySnapshot(pressedAt, lobby)
		var drafted []uint32
		for _, bundle := range draft.Poll(pressedAt).Bundles {
			drafted = append(drafted, bundle.Recipients...)
		}
		if pressedAt.Sub(lobby.Confirmations[1].ConfirmedAt) > limits.KeyFreshness && slices.ContainsFunc(drafted, func(handle uint32) bool { return handle%2 == 1 }) {
			t.Fatalf("the draft encrypted its key for %v, which includes a member of a stale origin", drafted)
		}
		ring.ApplySnapshot(now, snapshot)
		draft.MoveTo(ring, now, writtenAt, isRouted)
		hasLostHolder := slices.ContainsFunc(drafted, func(handle uint32) bool {
			listed, isPresent := ring.GetMemberByID(newLobbyMember(handle, 0).ID)
			return !isPresent || listed.IsBlocked
		})
		if _, validUntil := ring.GetSenderIndex(); hasLostHolder && validUntil > writtenAt.Add(limits.KeyValidity-limits.RemovalBackdating) {
			t.Fatalf("a generation whose holder may be banned is valid until %v after the lobby's roster", validUntil.Sub(writtenAt))
		} else if len(drafted) > 0 && !hasLostHolder && validUntil != now.Add(limits.KeyValidity) {
			t.Fatalf("a generation with all its holders is valid for %v, expected %v", validUntil.Sub(now), limits.KeyValidity)
		}

		bundles := ring.Poll(now).Bundles
		index, _ := ring.GetSenderIndex()
		for _, listed := range snapshot.Members[1:] {
			wasRouted := isRouted && index.GetGeneration() == 1 && slices.Contains(drafted, listed.Handle)
			isSent := slices.ContainsFunc(bundles, func(bundle Bundle) bool {
				return bundle.Index == index && slices.Contains(bundle.Recipients, listed.Handle)
			})
			if isSent != (!wasRouted && !listed.IsBlocked) {
				t.Fatalf("key %v is sent to %+v: %t, and the draft's bundle has reached it: %t", index, listed, isSent, wasRouted)
			}
		}
	})
}
