# A browser executed one write twice

**Found by** a model tester, with Chromium and Firefox on real servers.

**How it showed.** A connection was reset between an unban and its response. The call then failed as "not banned", a final refusal, although it had lifted the ban. It could also lift a second ban (R1).

**Cause.** A browser sends a `POST` again if a reused connection is reset. The SDK sees no failure, so the [epoch](../api/failed-write-runs-at-the-heal.md) stays the same.

**Fix.** The TypeScript SDK numbers each write, and the server refuses a number that it has seen as `UNAVAILABLE`, which says that the result is unknown. Go's HTTP client repeats no `POST` that may have
been processed, so the Go SDK needs no number. Returning the first response was rejected: it may not exist yet, and the server would have to keep every one.

**Cost.** At most 131,072 digests in the leader's memory.

**Second fix.** A copy that reached another process, after a failover or restart, still ran. The numbers are now [committed with each write](../api/failed-write-runs-at-the-heal.md), like the epochs.

**Third fix.** A model tester saw in the code that the gateway refuses a stale epoch from its memory, before the core reads the store. If a write of a later epoch reached the new process first, the copy
of an executed write thus got `Rollcall-Stale-Epoch`, after which the SDK repeats it under a new number. The core now decides that refusal too, which costs it one turn.

**Tests.** `TestExecutedWriteIsNotReportedAsStaleAfterARestart`, `TestWriteThatABrowserResendsIsExecutedOnce` and `TestAbandonedAndResentWritesAreRefusedAfterAFailover`.
