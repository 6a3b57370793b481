# A node that returns after another's rollback replays a ban that was never committed

Fixed by [the quarantine](../../decisions/failures/quarantine.md).

**Found by** a model acting as tester, on real nodes.

**How it shows.** A ban failed on a cut-off leader, which then stopped. Another node went back to a disk snapshot, and acknowledged a ban, an unban and a join with the third. When the former leader returned, the user was banned again.

**Cause.** A node with [proof of a rollback](../nodes/late-node-records.md) keeps the records of its whole Raft log for a replay, including those beyond its commit index (`keepUnappliedEntries`). The failed ban is concurrent with the later events, and wins the fork.

**Failed attempt.** Keeping only the entries up to the commit index makes the test below pass, but loses an acknowledged ban: `TestAcknowledgedBanBeyondTheCommitIndexOfALateNodeIsReplayed` then failed in 15 of 15 runs.
A mirrored acknowledgement does not wait for a follower to learn the commit index, and that follower's disk may be the last copy.

**Not tried.** [The rule that was tried for `node detach`](../nodes/detach-applies-an-uncommitted-ban.md) cannot work here, because a leader that was elected after a rollback begins a later segment although it lacks committed records.
The leader could drop a record beyond the commit index once every mirror has shown an intact copy without it. That needs a change to the protocol between nodes, and a rule for leaders of release 0.2.

**Test.** `TestUncommittedBanOnANodeWithProofOfARollbackHasNoEffect`, which is expected to fail.
