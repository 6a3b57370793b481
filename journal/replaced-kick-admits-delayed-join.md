# A delayed join undid a ban that arrived together with its unban

**Found by** a model tester, who banned and unbanned a user while her server was down and her device was joining.

**How it showed.** The join from before the ban was admitted. With the server up, it was refused. A kick and an invite had the same effect.

**Cause.** The home server [dated a removal](delayed-first-join.md) only if it was the current event of its key at the end of the batch.

**Fix.** A member event also counts if the current one was written to replace it, directly or through others. That follows the auth events, so it works in both room versions.

**Limit.** A ban and unban that lose together to a concurrent member event of that user are not in that chain, and do not count.

**Cost.** One step for each later member event of that user.

**Test.** `TestDelayedFirstJoinUndoesNoRemovalThatWasReplaced`.
