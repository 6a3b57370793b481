# A late replay gave an erased user a new stay

**Found by** a model tester.

**How it showed.** A late node returned a join that preceded an erasure. A peer then exported a stay of that user, with only a leave. A late mirror's replay
does the same.

**Cause.** The entry has no lease, so the server signs its leave. That was dated after the erasure, which therefore covered it only where the entry was stored
too.

**Fix.** The leave of an entry that an erasure covers has the date of that entry, so servers of both releases delete it. Signing none was rejected by
reasoning: a peer that has the entry would show the member for ever.

**Cost.** One read of the store for each leave of a user who was once erased.

**Test.** `TestLateReplayOfAnErasedUsersJoinLeavesNoStay` in `internal/core`.
