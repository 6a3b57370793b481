# After a start, a slow server's first roster omitted the members of a connected peer

**Found by** a model acting as tester, in seed 3111 of `TestOverloadedMachineSchedules`. It was not shown on real processes.

**How it showed.** A restarted server needed 35 ms for each input. Its catch-up timed out after 2 s, while the summaries and renewals of its peers were in its own queue. A stream's first response then lacked their live members, which it added 2.3 s later (P6).

**Cause.** After an outage, a roster read waited only for a peer with shown members, or with events that were being fetched. A start shows none before a renewal.

**Fix.** It also waits for a peer with hidden entries whose messages have waited 0.5 s in this server, and then fails as `UNAVAILABLE`, for at most 35 s after the outage. The catch-up is not prolonged, since it also delays leases and resumes.

**What remains.** That seed still has late rosters and keys. Its first response can have a member in `absent_members` whose renewal is over 4.5 s old. A device that resumes meanwhile lacks those members until the renewal is applied.

**Cost.** One comparison for each peer and tick.

**Test.** `TestFirstRosterAfterAStartAwaitsAQueuedRenewal`.
