package edge

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// One sender must not fill a recipient's downlink with keys, behind which its confirmations would wait (P5). A limiter for
// every pair would take memory that is quadratic in the call's size. So a pair gets one only while its sender exceeds the
// pair's rate with its bundles, and its recipient gets more keys than the call's rotations explain.
const (
	// A pair may have 10 keys a second after a burst of 200. An SDK sends at most two for each rotation or request.
	costPerPairKey = 100 * time.Millisecond
	pairBurst      = 200 * costPerPairKey
	// A recipient may have one key for each member and baseKeyCount more in each rotationInterval, and twice that at once.
	rotationInterval = 4 * time.Second
	baseKeyCount     = 64
)

// pairLimiters is the part of an outbox that limits the keys of each sender.
type pairLimiters struct {
	total clock.Allowance
	// bySender is indexed by member handle. It is dropped once total has its full budget.
	bySender map[uint32]clock.Allowance
}

// allowKey reports whether the recipient takes a key of sender, which has exceeded the pair's rate with its bundles.
func (o *outbox) allowKey(sender *member, now clock.Time) bool {
	limiters := &o.keyLimiters
	limiters.releaseIfIdle(now)
	cost := rotationInterval / time.Duration(baseKeyCount+len(o.room.byID))
	if limiters.total.TrySpend(now, cost, 2*rotationInterval) {
		return true
	}
	if limiters.bySender == nil {
		limiters.bySender = make(map[uint32]clock.Allowance)
	}
	pair := limiters.bySender[sender.handle]
	isAllowed := pair.TrySpend(now, costPerPairKey, pairBurst)
	limiters.bySender[sender.handle] = pair
	return isAllowed
}

func (l *pairLimiters) releaseIfIdle(now clock.Time) {
	if l.total.IsFull(now) {
		l.bySender = nil
	}
}
