package keyring

import (
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// ExportStepLimitedKey returns the current key for an engine that draws its own nonces and has only stepCount steps for
// each generation, or ErrMuted. It freezes a generation that has ratcheted, so that it ends before it can reach step
// stepCount. Poll the ring if that has changed the validity.
func (r *Ring) ExportStepLimitedKey(now clock.Time, stepCount int) (Key, error) {
	used, err := r.useCurrent(now)
	if err != nil {
		return Key{}, err
	}
	if step := used.index.GetStep(); step > 0 {
		used.frozenUntil = min(used.frozenUntil, now.Add(time.Duration(stepCount-step)*limits.RatchetInterval))
	}
	if now >= used.getValidUntil() {
		return Key{}, ErrMuted
	}
	return Key{Sender: r.options.ID, Index: used.index, Secret: used.secret, ValidUntil: used.getValidUntil()}, nil
}
