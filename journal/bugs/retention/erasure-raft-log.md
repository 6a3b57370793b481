# A node kept erased data in its Raft log

**Found by** a model tester.

**How it showed.** A follower stopped just after an erasure, and started before the other nodes. The erased display name stayed in one of its tables.

**Cause.** A purge truncates the Raft log first, but skipped that while the node waited in its guard, and was then marked as done.

**Fix.** The truncation needs no running Raft instance, so it is no longer skipped.

**Cost.** None found.

**Test.** `TestNodeThatStartsAloneTruncatesItsLogBeforeAPurge`.
