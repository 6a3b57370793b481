package roster

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxLedgerSize bounds the incarnations that a Ledger remembers.
	maxLedgerSize = 64
	// maxRenewalNumber is over a century of uptime, and keeps time arithmetic from overflowing.
	maxRenewalNumber = 1 << 32
	// ledgerSlack covers the rounding of a number to whole seconds, and the unsigned renewals that
	// follow a signed one for up to a second.
	ledgerSlack = 3 * time.Second
)

// SignRenewal returns the proof that an incarnation of origin is renewing after running for uptime.
func SignRenewal(origin string, incarnation event.Incarnation, uptime time.Duration, key ed25519.PrivateKey) *pb.SignedRenewal {
	renewal := &pb.SignedRenewal{
		Origin:      origin,
		Incarnation: incarnation[:],
		Number:      uint64(uptime / time.Second),
		KeyId:       event.ComputeKeyID(key.Public().(ed25519.PublicKey)),
	}
	renewal.Signature = ed25519.Sign(key, encodeRenewalStatement(renewal))
	return renewal
}

// VerifyRenewal reports whether renewal is well formed and its origin signed it.
func VerifyRenewal(renewal *pb.SignedRenewal, lookup event.KeyLookup) bool {
	return isWellFormed(renewal) && slices.ContainsFunc(lookup(renewal.Origin, renewal.KeyId), func(key ed25519.PublicKey) bool {
		return event.VerifyStatement(key, encodeRenewalStatement(renewal), renewal.Signature)
	})
}

func isWellFormed(renewal *pb.SignedRenewal) bool {
	return len(renewal.GetIncarnation()) == len(event.Incarnation{}) && renewal.Number < maxRenewalNumber
}

func encodeRenewalStatement(renewal *pb.SignedRenewal) []byte {
	statement := append([]byte("rollcall.v1 renewal"), renewal.Incarnation...)
	return append(binary.BigEndian.AppendUint64(statement, renewal.Number), renewal.Origin...)
}

// Ledger ties one origin's renewal numbers to the local clock, so that a forwarder cannot keep a
// dead server's members by repeating a renewal with a false age. The zero Ledger is empty.
type Ledger struct {
	// Latest is the renewal to forward, or nil.
	Latest *pb.SignedRenewal
	// latestAt is the time that Latest was credited with.
	latestAt clock.Time
	// anchors has one element for each incarnation, the most recently added last.
	anchors []anchor
}

// anchor says that an incarnation had issued renewal number by the local time issuedAt.
type anchor struct {
	incarnation event.Incarnation
	number      uint64
	issuedAt    clock.Time
}

// RecordFirstHand records a renewal that came from the origin itself.
func (l *Ledger) RecordFirstHand(renewal *pb.SignedRenewal, issuedAt clock.Time) {
	if isWellFormed(renewal) {
		known := l.ensureAnchor(renewal, issuedAt)
		known.number, known.issuedAt, l.Latest, l.latestAt = renewal.Number, issuedAt, renewal, issuedAt
	}
}

// CreditForwarded returns the time to credit for a verified renewal that a forwarder dates claimedAt.
// That is the date of one room, and can be far older than the renewal, so only now bounds an unknown incarnation.
func (l *Ledger) CreditForwarded(renewal *pb.SignedRenewal, claimedAt, now clock.Time) clock.Time {
	known := l.ensureAnchor(renewal, now)
	elapsed := time.Duration(int64(renewal.Number)-int64(known.number)) * time.Second
	creditedAt := min(claimedAt, known.issuedAt.Add(elapsed+elapsed.Abs()/1000+ledgerSlack))
	// Incarnations have no order, and one that is new to the ledger may be an earlier one.
	isLater := l.Latest == nil || creditedAt > l.latestAt
	if slices.Equal(l.Latest.GetIncarnation(), renewal.Incarnation) {
		isLater = renewal.Number > l.Latest.Number
	}
	if isLater {
		l.Latest, l.latestAt = renewal, creditedAt
	}
	return creditedAt
}

func (l *Ledger) ensureAnchor(renewal *pb.SignedRenewal, issuedAt clock.Time) *anchor {
	incarnation := event.Incarnation(renewal.Incarnation)
	if index := slices.IndexFunc(l.anchors, func(a anchor) bool { return a.incarnation == incarnation }); index >= 0 {
		return &l.anchors[index]
	}
	if len(l.anchors) == maxLedgerSize {
		l.anchors = slices.Delete(l.anchors, 0, 1)
	}
	l.anchors = append(l.anchors, anchor{incarnation: incarnation, number: renewal.Number, issuedAt: issuedAt})
	return &l.anchors[len(l.anchors)-1]
}
