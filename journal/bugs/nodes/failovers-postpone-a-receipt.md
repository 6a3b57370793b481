Superseded in part by [mirror-quorums](../../decisions/failures/mirror-quorums.md).

# Failovers postpone a join's receipt while no mirror is reachable

**Found by** a model acting as tester, on real processes.

**Symptom.** With the only mirror down and a leader killed every 7 s, a join's receipt took over 16 s, and 23.6 s with one more kill (P8).

**Cause.** Each new leader waits 6 s for a mirror. `getReceiptDeadline` [shortens that wait](failover-restarts-the-mirror-wait.md), but not once the join is 10 s old, so a deadline that falls into an election is dropped.

**Status.** Open. No fix was tried, for lack of time. Keeping the expired deadline would acknowledge every such join unmirrored, even if a mirror is about to link. A leader could instead pass the duration of the mirror's silence to the next.

**Test.** `TestSeriesOfFailoversDoesNotRestartTheWaitOfAJoinForAMirror`, which is expected to fail.
