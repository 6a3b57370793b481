# Copied nodes confirmed a leader that they had deposed

**Found by** a model developer, in a review of [the election by copies](copies-elect-a-stale-original.md), and shown on real processes.

**How it showed.** The leader of three nodes was paused. The others elected a new one and committed a mirrored suspension. They then started from copies of their data directories
that were taken in the old term, and the mirror stopped. The old leader resumed, and served the suspended user (P1, P4). One copy is enough if the other node is down.

**Cause.** A starting node follows any leader that it hears, because a deposed one would have met a later term. But only the copies had known that term. No election
took place, so the leader inherited no mark, and the copies cleared theirs as soon as they had caught up with it.

**Fix.** A marked node that hears no majority of unmarked voters skips terms, as one does that hears no leader. That forces an election. It first waits for such a majority, for all
nodes or for the guard's timeout, so that copies of a minority depose no leader.

| Rejected | Why |
| --- | --- |
| The leader ignores the answers of marked nodes | Its time stands still during a pause, so the reports from before it count as those of an unmarked majority. |
| A marked node ignores the leader until it hears such a majority | With an old list of voters, it would never join. |

**Cost.** If a majority of the nodes are copies and another node is down, the start waits 5 s for it. A copy that reaches a leader but no majority of the originals causes one failover.

**Not covered.** A snapshot of a block device has no mark. The old leader then goes on until it reaches a mirror, as [any undetected rollback](../recovery/slow-mirrors-after-rollback.md) does.

**Tests.** `TestPausedLeaderOfCopiesWaitsForItsMirrors` in `test/`, `TestCopiesDoNotConfirmAPausedLeader`, and `TestCopiesOfAMinorityDeposeNoLeader` for the opposite mistake.
