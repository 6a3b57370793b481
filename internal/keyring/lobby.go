package keyring

import (
	"github.com/cloudflare/circl/dh/x25519"

	"github.com/rollcall/rollcall/internal/kdf"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// This file has the work that a device can do before its membership's first snapshot. See journal/decisions/interfaces/lobby.md.

// SharedSecrets has results of ComputeSharedSecret for one private key, by the peer's public key.
type SharedSecrets map[[32]byte]kdf.Key

// ComputeSharedSecret returns the HKDF extraction of an X25519 agreement. It is invalid if publicKey has low order.
func ComputeSharedSecret(privateKey, publicKey *[32]byte) (secret kdf.Key, isValid bool) {
	var shared x25519.Key
	isValid = x25519.Shared(&shared, (*x25519.Key)(privateKey), (*x25519.Key)(publicKey))
	return kdf.Extract(shared[:]), isValid
}

// ApplyTo derives the pairwise keys of the members of r that have a secret, which then need no agreement.
func (s SharedSecrets) ApplyTo(r *Ring) {
	r.options.RunBatch(len(r.members), func(slot int) {
		peer := &r.members[slot]
		if secret, isKnown := s[peer.PublicKey]; isKnown && peer.agreement == agreementNotStarted {
			peer.deriveKeys(&r.options, &secret)
		}
	})
}

// Draft is a Ring that gets one snapshot of a lobby's roster and one Poll, so that it draws a first generation under the usual
// rules. It never encrypts a frame.
type Draft struct{ Ring }

// NewDraft returns a Draft for r, which must have had no snapshot.
func NewDraft(r *Ring) *Draft { return &Draft{*New(r.options)} }

// MoveTo makes r continue the draft's generation, after the first ApplySnapshot of r and before its first Poll. writtenAt is that of the
// lobby's roster. isRouted says that the server has routed the draft's bundle under the handles of r.
//
// The generation keeps all its holders: one that r lacks or blocks freezes it, as if it was banned at writtenAt (P4).
func (d *Draft) MoveTo(r *Ring, now, writtenAt clock.Time, isRouted bool) {
	// No key index is used twice under one pairwise key.
	r.generationCount, r.lastReportID = d.generationCount, d.lastReportID
	if d.current == nil || !r.IsSender() {
		return
	}
	generationSlot := d.current.generationSlot
	for slot := range d.members {
		drafted := &d.members[slot]
		if !d.current.isHeldBy(drafted) {
			continue
		}
		ownSlot := r.findSlotByID(&drafted.ID)
		if ownSlot == noSlot || r.members[ownSlot].IsBlocked {
			d.freezeHolder(now, drafted, departure{cause: causeAbsence, writtenAt: writtenAt})
			continue
		}
		holder := &r.members[ownSlot]
		holder.sendKey, holder.receiveKey, holder.agreement = drafted.sendKey, drafted.receiveKey, agreementComplete
		holder.heldGenerations = drafted.heldGenerations
		r.origins[holder.originIndex].holderCounts[generationSlot]++
		if isRouted && holder.Handle == drafted.Handle && holder.Origin == drafted.Origin {
			r.expectReport(holder, generationSlot, drafted.reportIDs[generationSlot])
		}
	}
	r.generations[generationSlot], r.current = *d.current, &r.generations[generationSlot]
	*d.current = generation{}
	r.applyConfirmations(Update{})
	if !isRouted {
		return
	}
	for index := range r.origins {
		r.origins[index].owed, r.origins[index].isReportAwaited = owedNone, false
	}
	for slot := range r.members {
		if !r.members[slot].isUnreported {
			r.oweToMember(&r.members[slot])
		}
	}
}
