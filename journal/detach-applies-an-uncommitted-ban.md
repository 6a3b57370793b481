# `node detach` applied a ban that was never committed

**Found by** a model acting as tester, on real nodes.

**How it showed.** A ban failed on a cut-off leader, which then stopped. The other two nodes acknowledged a ban, an unban and a join, all mirrored, and lost their disks.
After `node detach --accept-loss` on the survivor, the user was banned again.

**Cause.** `Detach` applied the whole Raft log, including an entry that the next leader had overwritten. That ban was concurrent with the replayed events, and won the fork.

**Fix.** If the other nodes could commit without this one, `Detach` stops at the first entry beyond the commit index that has a record of the mirrored log. It keeps the records from there on as *undecided*.
At the end of the restore, the server replays them, unless its log now has another segment of at least their depth. Mirrors get the log in order, so one with that segment had every committed record before it.

**Rejected.** Dropping those entries. The last ones that a leader acknowledged are often beyond a follower's commit index.

**Cost.** The other rows of those entries, such as peers' events, are fetched again as after any restore. The store is purged once. Release 0.2 ignores undecided records, so start the server with the release that detached it.
If no mirror has a later segment, the failed request still takes effect; the later writes are then among those whose loss the operator accepted.

**Tests.** `TestDetachLeavesUncommittedRecordsToTheRecovery` and `TestUndecidedRecordsAreReplayedUnlessALaterSegmentLacksThem`.
