# `node detach` applies a ban that was never committed

Fixed by [the quarantine](../../decisions/failures/quarantine.md).

**Found by** a model acting as tester, on real nodes.

**How it shows.** A ban failed on a cut-off leader, which then stopped. The other two nodes acknowledged a ban, an unban and a join, all mirrored, and lost their disks.
After `node detach --accept-loss` on the survivor, the user was banned again.

**Cause.** `Detach` applies the whole Raft log, including an entry that the next leader had overwritten. That ban is concurrent with the replayed events, and wins the fork.
It cannot drop the entries beyond the commit index, because the last ones that a leader acknowledged are often among them on a follower.

**Failed attempt, undone.** `Detach` set aside the records beyond the commit index. At the end of the restore, the server replayed them unless its log had another segment of at least their depth, which it took for a later leader's.
That fixed this case, but a tester showed two losses of acknowledged writes: [a peer's mirrored write](detach-drops-a-peers-mirrored-write.md), and [a write after an earlier rollback](detach-refutes-by-an-older-branch.md).
Losing an acknowledged write is worse than applying a request whose result was unknown.

**Test.** `TestUncommittedBanOnADetachedNodeHasNoEffect`, which is expected to fail.
