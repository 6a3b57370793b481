# Two accounts used up the rates of knocks and redemptions

**Found by** a model, and kept as a known issue with a test.

**How it showed.** With two accounts at their full shares, the first request of a third failed as `RATE_LIMITED`.

**Cause.** Each account had a token bucket with 80% of the rate, whatever the others used.

**Fix.** An account's recent requests, and those of all, are counts that decay exponentially. The rule for every other limit then applies: an account may hold four times the free remainder.
With n accounts that flood, 1 / (4n + 1) of the rate stays free.

**Rejected,** on paper. That rule on the buckets' debts: two accounts that take half of the rate each have no debt.

**Cost.** One account keeps its burst and its steady rate, but reaches the latter sooner. By calculation, 1,500 redemptions a second last 15 s instead of 23 s.
Seven accounts that use their bursts in turn leave nothing for a moment.

**Test.** `TestSeveralSponsorsLeaveARateForAnother` replaces the expected failure, and floods for 2 minutes.
