package keyring

import (
	"github.com/rollcall/rollcall/internal/kdf"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// This file has the work that a device can do before its membership's first snapshot. See journal/decisions/interfaces/lobby.md.

// SharedSecrets has the HKDF extractions of one private key's X25519 agreements, by the peer's public key.
type SharedSecrets map[[32]byte]kdf.Key

// ComputeSharedSecrets omits the public keys of low order.
func ComputeSharedSecrets(privateKey *[32]byte, publicKeys [][32]byte) SharedSecrets {
	secrets := make(SharedSecrets, len(publicKeys))
	for _, publicKey := range publicKeys {
		if secret, isValid := agreeKey(privateKey, &publicKey); isValid {
			secrets[publicKey] = secret
		}
	}
	return secrets
}

// ApplyTo derives the pairwise keys of the members of r that have a secret, which then need no agreement.
func (s SharedSecrets) ApplyTo(r *Ring) {
	peers := make([]*member, len(r.members))
	for slot := range peers {
		peers[slot] = &r.members[slot]
	}
	r.runInGroups(peers, func(group []*member) {
		for _, peer := range group {
			if secret, isKnown := s[peer.PublicKey]; isKnown && peer.agreement == agreementNotStarted {
				peer.deriveKeys(&r.options, &secret)
			}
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
