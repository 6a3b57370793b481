Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# The repetition of an end of a call refused a later join

**Found by** a model developer, who read the code after [a related fix](../memberships/repeated-end-call-ejects-a-rejoin.md). It is shown in the core's tests only.

**How it showed.** In a room of version 2, a user asked to join after the end of the call. A heal repeated that end while the join was under way, and the device got `CALL_ENDED`.

**Cause.** A removal ends the first joins that are pending at its date, and the repetition had its own date.

**Fix.** That date is moved back by the difference between the timestamps of the repetition and its original. The original's timestamp alone would depend on the offset of its server's clock.

The first fix did that on arrival, and so missed a repetition that arrived before its original was attached. It is now done once the repetition is attached.

**Tests.** `TestRepeatedCallEndHasTheDateOfItsOriginal` and `TestRepetitionOfAnUnattachedCallEndRefusesNoLaterJoin`. Both also require that a join from before the original still ends.
