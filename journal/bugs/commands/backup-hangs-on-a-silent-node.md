# A backup waited for ever for a node that hung during the download

**Found by** a model tester, on real processes.

**How it showed.** On plain HTTP, a node was paused after the first bytes of `rollcall backup`. The command still waited after 60 s.

**Cause.** The Go SDK stopped [its probes](../sdks/sdks-differ-in-failover.md) at the headers of a stream. The TypeScript SDK does not.

**Fix.** It also probes during each read of the body that blocks, so a slow reader or a slow but responsive node ends nothing.

**Cost.** One goroutine and two timers for each read. A backup without a deadline fails if its node pauses for over 8 s, or 18 s with one URL.

**Test.** `TestBackupFailsOnlyIfItsNodeIsSilent`.
