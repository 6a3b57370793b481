# The repetition of an end of a call refused a later join

**Found by** a model developer, who read the code after [a related fix](repeated-end-call-ejects-a-rejoin.md). It is shown in the core's tests only.

**How it showed.** In a room of version 2, a user asked to join after the end of the call. A heal repeated that end while the join was under way, and the device got `CALL_ENDED`.

**Cause.** A removal ends the first joins that are pending at its date, and the repetition had its own date.

**Fix.** That date is moved back by the difference between the timestamps of the repetition and its original. The original's timestamp alone would depend on the offset of its server's clock.

**Not covered.** A repetition that arrives before its original is attached [keeps its own date](../test/known-issues/join-before-a-repeated-call-end).

**Test.** `TestRepeatedCallEndHasTheDateOfItsOriginal`, which also requires that a join from before the original still ends.
