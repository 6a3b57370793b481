package server

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// requestRate bounds one kind of request before it reaches the core. Anyone with a link can create guests, so the limits of one
// account bound nothing.
type requestRate struct {
	subject          string
	perSecond, burst int
}

var (
	linkRedemptionRate   = requestRate{"redemptions of one guest link", 200, 4000}
	serverRedemptionRate = requestRate{"redemptions of guest links", 1000, 20_000}
	// knockRate lets one account's share of limits.MaxRoomKnockCount renew their knocks twice over.
	knockRate = requestRate{"knocks", 5000, limits.MaxRoomKnockCount}
)

// rateTable is safe for concurrent use.
type rateTable struct {
	mutex sync.Mutex
	// allowances may omit the full ones. It is pruned when it has doubled.
	allowances  map[[2]string]clock.Allowance
	prunedCount int
	// usages is by requestRate.subject.
	usages map[string]*rateUsage
}

func newRateTable() *rateTable {
	return &rateTable{allowances: map[[2]string]clock.Allowance{}, usages: map[string]*rateUsage{}}
}

func (t *rateTable) admitRequest(rate requestRate, key string, now clock.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cost, allowance := time.Second/time.Duration(rate.perSecond), t.allowances[[2]string{rate.subject, key}]
	if !allowance.TrySpend(now, cost, cost*time.Duration(rate.burst)) {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, time.Second, "the server is over its limit of %d %s a second", rate.perSecond, rate.subject)
	}
	if t.allowances[[2]string{rate.subject, key}] = allowance; len(t.allowances) > 2*t.prunedCount {
		maps.DeleteFunc(t.allowances, func(_ [2]string, kept clock.Allowance) bool { return kept.IsFull(now) })
		t.prunedCount = len(t.allowances)
	}
	return nil
}

// admitShare charges a request to its sponsor's share of rate. The requests of ended links have the share of a sole sponsor, and use none of rate.
func (t *rateTable) admitShare(rate requestRate, payer sponsor, now clock.Time) error {
	if payer.hasLinkEnded {
		return t.admitRequest(requestRate{rate.subject + " for the ended links of one account", limits.GetShare(rate.perSecond), limits.GetShare(rate.burst)}, payer.userID, now)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	usage := t.usages[rate.subject]
	if usage == nil {
		usage = &rateUsage{bySponsor: map[string]recentCount{}}
		t.usages[rate.subject] = usage
	}
	held, used := usage.bySponsor[payer.userID].decayTo(now, rate), usage.total.decayTo(now, rate)
	if !limits.HasShare(int(held.count), int(used.count), rate.burst) {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, time.Second,
			"one account and its guests are over their share of the server's limit of %d %s a second", rate.perSecond, rate.subject)
	}
	held.count++
	used.count++
	if usage.bySponsor[payer.userID], usage.total = held, used; len(usage.bySponsor) > 2*usage.prunedCount {
		maps.DeleteFunc(usage.bySponsor, func(_ string, kept recentCount) bool { return kept.decayTo(now, rate).count < 0.5 })
		usage.prunedCount = len(usage.bySponsor)
	}
	return nil
}

// rateUsage has the recent requests of one requestRate. A token bucket for each sponsor would not do: two sponsors that
// take half of the rate each would both keep a full bucket.
type rateUsage struct {
	total recentCount
	// bySponsor may omit the counts below 0.5. It is pruned when it has doubled.
	bySponsor   map[string]recentCount
	prunedCount int
}

// recentCount decays exponentially, such that requestRate.perSecond keeps it at requestRate.burst.
type recentCount struct {
	count     float64
	countedAt clock.Time
}

// decayTo accepts a now before c.countedAt, since callers read the clock outside the mutex.
func (c recentCount) decayTo(now clock.Time, rate requestRate) recentCount {
	if now <= c.countedAt {
		return c
	}
	return recentCount{c.count * math.Exp(-now.Sub(c.countedAt).Seconds()*float64(rate.perSecond)/float64(rate.burst)), now}
}

// sponsor is the account to which a request is charged. userID is empty for a link that is deleted.
type sponsor struct {
	userID       string
	hasLinkEnded bool
}
