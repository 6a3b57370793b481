# A late repetition refused the rejoin of a later membership

**Found by** a model tester, on real servers, in 8 of 8 rooms of version 2. A heal undid an end of the call, or a removal, while its server was down. A device joined, and its lease fired. After the repetition, its rejoin was refused (P6).

**Cause.** The `Expiry` described the resolved state, which lacked the original.

**Fix.** In version 2, the digest of the ends includes each moderator's latest one, even if it is undone. A new end has another ID, and still stops the rejoin.

**What remains.** [Removals](../test/known-issues/expiry-before-a-repeated-removal) are counted, and not identified. Counting the undone ones is unsafe: release 0.2 reuses their markers for a new removal, which a rejoin would then pass. A fix needs the undone event's ID in the `Expiry`, and has not been tried.

**Test.** `TestRepeatedCallEndForbidsNoRejoinAfterAnExpiryInTheFork`.
