package keyring

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// AgreeWithMembers derives the pairwise keys of all members, so that a listener's first key need not wait for them.
func (r *Ring) AgreeWithMembers() {
	var queue []*member
	for slot := range r.members {
		if peer := &r.members[slot]; peer.isPresent() && peer.ID != r.options.ID {
			queue = r.queueAgreement(queue, peer)
		}
	}
	r.runAgreements(queue)
}

// checkDecryption is the one decision whether frames of m may be decrypted at now, and until when. forgetChecks must follow
// every change that can shorten that time.
//
// Only a sender is decrypted, so the sender code covers every source of media. A listener's keys are kept all the same: if it
// has missed the change of its own entry, it returns with the same generation.
func (m *member) checkDecryption(now clock.Time) (until clock.Time, err error) {
	switch {
	case now >= m.expiresAt || m.isAbsent:
		return 0, ErrUnknownSender
	case m.IsBlocked:
		return 0, ErrBlockedSender
	case !event.MaySend(pb.StageRole(m.StageRole)):
		return 0, ErrNoRightToSend
	case now >= m.sendingUntil:
		return 0, ErrMissingKey
	}
	return min(m.expiresAt, m.sendingUntil), nil
}
