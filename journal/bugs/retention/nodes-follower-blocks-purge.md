# A follower that could not catch up blocked every purge

**Found by** a model tester, from the code. A unit test then showed it.

**Symptom.** Deleted rows stayed in the leader's Raft log, which also grew without limit, while one node sent reports but did not run Raft.

**Cause.** The leader kept entries for each node that it heard.

**Fix.** It keeps them only for a node that has answered a Raft message in the last second. Any other gets a copy of the store when it returns.

**Test.** `TestFollowerThatCannotCatchUpDelaysNoPurge` fails without the fix.
