# A ban was confirmed, and then lost with its only disk

**Found by** the simulation, and kept as two stated limits. A model that reviewed those limits found their argument wrong: it confused the effect with the answer.

**How it showed.** A server without its mirrors answered a ban, removal or suspension as a success with `is_mirrored` false, which the call page did not show. After a snapshot or a wipe the
device resumed and got keys. A link of 3 uses issued 5 tokens.

**Cause.** Every write was answered at its fsync once no further mirror was awaited.

**Fix.** A restriction is answered as "in force here, not saved yet" until a write quorum has it, and a link with `max_uses` saves each use first. See [the decision](../../decisions/failures/unsaved-restrictions.md), which has the cost.

**What remains.** A leave, or a restriction that has not succeeded, can still be lost with its only copy. That includes the wipe 28 ms after a ban's commit, which no answer preceded.

**Tests.** `TestRestrictionSucceedsOnlyOnceItIsSaved` runs each restriction through a repetition, a restart or failover, and the loss of two disks. `TestLimitedLinkIssuesTokensOnlyForSavedUses`,
`TestRepetitionWritesALostRestrictionAgain`, `TestCommandTellsAnUnsavedRestrictionFromARefusal` and the pages' `unsaved.test.ts` cover the rest. The checker has the rule `unsaved_success`.
