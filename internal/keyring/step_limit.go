package keyring

import (
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// installationAllowance is the time that a receiver has to pass an acknowledged key to an engine that cannot hold frames.
const installationAllowance = 500 * time.Millisecond

// awaitInstallation delays the switch of a step-limited ring that delivery reports allow. Its deadline stays.
func (r *Ring) awaitInstallation(now clock.Time) {
	switch {
	case !r.isStepLimited || r.pending == nil:
	case !r.isPendingDelivered():
		r.pending.installedAt = 0
	case r.pending.installedAt == 0:
		r.pending.installedAt = now.Add(installationAllowance)
	}
}

// ExportStepLimitedKey returns the current key for an engine that draws its own nonces and has only stepCount steps for
// each generation, or ErrMuted. It freezes a generation that has ratcheted, so that it ends before it can reach step
// stepCount. Poll the ring if that has changed the validity.
func (r *Ring) ExportStepLimitedKey(now clock.Time, stepCount int) (Key, error) {
	r.isStepLimited = true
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
