Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# The repetition of an end of a call ended later rejoins

**Found by** a model tester, on real servers, in 24 of 24 rooms of version 2. A heal lost an earlier end of the call, and its server repeated it. A device that had joined after that end, and had rejoined automatically, ended with `CALL_ENDED`.

**Cause.** The repetition has its own ID, so it changed [the digest](revoked-call-end-ends-rejoins.md) as a new end does.

**Fix.** A digest with the original, or with an earlier repetition of it, counts as the present one. The digest itself is unchanged, so stored ones stay valid.

A lease that expires between the loss and the repetition needed [another fix](late-repeated-end-refuses-a-rejoin.md).

**Test.** `TestRepetitionIsNoNewEndOfTheCall`.
