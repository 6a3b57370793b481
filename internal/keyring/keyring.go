// Package keyring holds the media keys of one membership: the generations that it sends with, the keys that it has
// received, and the policy for when to rotate, ratchet, resend and stop.
//
// A generation is one random key and its ratchet steps. A sender encrypts with its current generation while it
// distributes a pending one. The holders of a generation are the members for which it was ever encrypted. A
// member's origin is its home server, and an origin's confirmation is the time up to which the device knows of
// every leave there. An origin is fresh while that time is recent. A key is owed to a member while it still has to
// be sent.
//
// A Ring is a single-threaded state machine. Time and randomness are inputs, and messages come out of Poll. It has
// one safety rule: a generation encrypts only before its valid_until, which is the oldest confirmation of any
// holder plus limits.KeyValidity. When a holder leaves, the generation is frozen: valid_until stops advancing.
// Everything else only decides how early a successor is ready.
//
// README.md specifies the same rules for other implementations, which must reproduce the transcripts in testdata.
package keyring

import (
	"errors"
	"math"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Never is later than every time.
const Never = clock.Time(math.MaxInt64 / 2)

var (
	// ErrMuted means that no generation is valid now.
	ErrMuted = errors.New("muted for safety: no media key is confirmed to be held by current members only")
	// ErrUnknownSender means that a frame's sender is not in the roster and did not just leave it.
	ErrUnknownSender = errors.New("the frame's sender is not in the roster")
	// ErrBlockedSender means that a frame's sender has not proved its pinned identity.
	ErrBlockedSender = errors.New("the frame's sender has not proved its pinned identity")
	// ErrNoRightToSend means that the room's stage forbids a member to send.
	ErrNoRightToSend = errors.New("the room's stage gives the sender no right to send")
	// ErrMissingKey means that the key of a frame has not arrived, or is no longer kept.
	ErrMissingKey = errors.New("the frame's key is not held")
	// ErrReplay means that a frame was decrypted before, or was overtaken more than reorderRetention ago.
	ErrReplay = errors.New("the frame is a duplicate or is older than the replay window")
)

// Options configure a Ring.
type Options struct {
	RoomID string
	// ID and PrivateKey are those of the ring's own membership.
	ID         event.MembershipID
	PrivateKey [32]byte
	// FillRandom fills its argument with secret random bytes.
	FillRandom func([]byte)
	// RunBatch calls run for each index below count, in any order or concurrently, and returns when
	// all have returned.
	RunBatch func(count int, run func(index int))
}

// Ring is the key state of one membership. Call Poll after each input except Encrypt, and at
// Effects.WakeAt. It points into itself, so it must not be copied after its first use.
type Ring struct {
	options Options
	sender
	requester
	receiver
	roster
}

// New returns a Ring with an empty roster.
func New(options Options) *Ring {
	return &Ring{options: options, roster: roster{ownSlot: noSlot}, receiver: newReceiver()}
}

// Bundle is one key, encrypted for each recipient.
type Bundle struct {
	Index Index
	// Recipients are member handles. They ascend within each bucket, the enrolments and the plain records.
	Recipients  []uint32
	Ciphertexts []byte
	keyrecord.Layout
	// BucketUses has an element for each bucket record and each new bucket.
	BucketUses []BucketUse
	// ReportID is non-zero if the ring waits for delivery reports.
	ReportID uint32
	// CanDeferReport is true if the reports are not urgent.
	CanDeferReport bool
	// Slack is how long the server may delay the bundle, in whole milliseconds.
	Slack time.Duration
}

// Request is a KeyRequest.
type Request struct {
	// Handles are the senders to ask, in ascending order, or the members that ask.
	Handles []uint32
	// IsConditional limits the answer to the keys that no delivery report has confirmed.
	IsConditional bool
}

// Effects are the messages to send, in field order. They may be dropped while there is no
// connection, because the next snapshot repeats them.
type Effects struct {
	Bundles  []Bundle
	Requests []Request
	// NeedsKeepAlive asks for a keep-alive now, because its reply carries fresher confirmations.
	NeedsKeepAlive bool
	// WakeAt is when to call Poll again if no input comes first. It is later than now, or Never.
	WakeAt clock.Time
}

// Poll applies everything that is due at now.
func (r *Ring) Poll(now clock.Time) Effects {
	r.awaitInstallation(now)
	effects := Effects{WakeAt: Never}
	if r.IsSender() {
		// A second round follows if the first finds that all members have the pending key already.
		for isDue := true; isDue; isDue = now >= r.getSwitchTime(now) {
			r.advanceGenerations(now)
			effects.Bundles = append(effects.Bundles, r.distributeKeys(now)...)
		}
		effects.NeedsKeepAlive = now >= r.getKeepAliveTime(now)
		if effects.NeedsKeepAlive {
			r.keepAliveAskedAt, r.hasStaleJoiner = now, false
		}
		for _, at := range [...]clock.Time{r.getSwitchTime(now), r.getEarlySwitchTime(r.interim, now), r.getRotationTime(now), r.getKeepAliveTime(now), r.current.getValidUntil()} {
			if at > now {
				effects.WakeAt = min(effects.WakeAt, at)
			}
		}
	}
	retryAt := r.retryMissingKeys(now)
	requests, requestAt := r.takeRequests(now)
	effects.Requests, effects.WakeAt = requests, min(effects.WakeAt, retryAt, requestAt)
	r.sweepExpired(now)
	return effects
}
