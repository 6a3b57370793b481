# A device's earlier join replaced its later one

## After a restart

**Found by** the developers, who listed it as a limit in [stale requests](../../decisions/roster/stale-requests.md). A model tester showed it on real servers.

**How it showed.** A delayed `Join` reached a restarted server before the resume of the same device's newer membership, and replaced it. The newer
tab then had to rejoin (P6).

**Cause.** Decision times were in memory only.

**Fix.** The membership's `JoinRecord` has the time on the device's wall clock and on the server's. Until the resume, another `Join` loses only if it is earlier by
both, so a step of one clock refuses no new tab. If they disagree, the resume still reverses the order by a rejoin.

**Cost.** That of the [record](rejoin-undoes-removal.md). It is deleted with the membership, and leaves the mirrors with the next compaction.

**Test.** `TestDelayedJoinReplacesNoNewerMembershipThatHasNotResumed`.

## After a step of a browser's clock

**Found by** a model tester, with the TypeScript SDK.

**How it showed.** The wall clock stepped forward by 60 s between `join()` and the first connection. The join ended with `REPLACED`.

**Cause.** That SDK counts a forward step as a suspend, so `age_ms` was 60 s too high.

**Fix.** It also sends `min_age_ms`, from a clock that never runs fast. The two decisions then overlap, and `decided_at_us` orders them. The Go SDK's
clock does not step. The server cannot do this for an earlier SDK, whose `Join` equals a delayed one after a backward step.

**Test.** `TestLaterJoinWithAnInexactAgeReplacesAnEarlierOne`.
