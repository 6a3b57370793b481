package clock

import "time"

// Allowance is a token bucket whose tokens are time: the generic cell rate algorithm. Its zero value is full.
type Allowance struct {
	// fullAt is when everything that was spent will have been refilled.
	fullAt Time
}

// Spend subtracts cost in any case, and returns by how much that overdraws a bucket of the size burst.
func (a *Allowance) Spend(now Time, cost, burst time.Duration) (overdraft time.Duration) {
	a.fullAt = max(a.fullAt, now).Add(cost)
	return max(a.fullAt.Sub(now)-burst, 0)
}

// TrySpend subtracts cost unless that overdraws a bucket of the size burst, and reports whether it did.
func (a *Allowance) TrySpend(now Time, cost, burst time.Duration) bool {
	rest := *a
	if rest.Spend(now, cost, burst) > 0 {
		return false
	}
	*a = rest
	return true
}

// IsFull reports whether everything that was spent has been refilled.
func (a Allowance) IsFull(now Time) bool { return a.fullAt <= now }
