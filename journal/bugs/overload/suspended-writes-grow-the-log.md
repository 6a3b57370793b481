# A suspended user's refused writes grew the mirror log

**Found by** a model developer, from a lead.

**Symptom.** Each refused write with a new request ID or epoch added a record to the mirror log, and took one of the store's 131,072 slots for them.

**Cause.** The core [recorded the write](../api/failed-write-runs-at-the-heal.md) before the request checked its user's access.

**Failed attempt.** For a suspended user the core only read those values. A [refused write could then run after a restart](../api/refused-write-runs-after-a-restart.md),
so the change was reverted.

**Fix.** Only a refusal that says not to retry needs the record. The core records the first 100 writes of a suspended user that have a new value, and answers later ones with `RATE_LIMITED`, unrecorded.
After that status a browser [raises its epoch](../api/resent-write-raises-no-epoch.md) as after any unknown result. A copy of a recorded write is still a duplicate, and a write without a new value still gets `FORBIDDEN`.
The count is in memory, and begins again after a restart, a failover, or a write while the user is reinstated.

**Cost.** From its 101st write, a suspended user's browser finds the suspension only in the error's text. Other users' refused writes are recorded within their request rate, since they can append more with accepted ones.

**Test.** `TestSuspendedUserGetsABoundedNumberOfRecords` in `core`.
