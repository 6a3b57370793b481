# A join that a crash left unanswered soon after a restore became a new membership

**Found by** a model developer, as a rare `P6.wrongful_leave` in seed 98 of `TestRandomSchedules`. It was not shown on real processes.

**Symptom.** A device waits 20 s for a server that has lost its disk. The restored server commits the join, and crashes before the answer arrives. Its next
run ends that membership, and the device joins again.

**Cause.** The mark of a disk loss stays until every older membership is decided, and meanwhile each resume must show that its lease
[cannot have fired](../../decisions/failures/lost-leaves.md). A device without an answer dated its lease by its key pair. The Go SDK generates that before it connects, if it knows its
user ID, so the whole wait counted.

**Fix.** `unconfirmed_ms` counts from the membership's first `Join`, before which no lease can have begun. The TypeScript SDK generates its key pair on an open
connection, just before that `Join`, and is unchanged.

**Cost.** None. A first `Join` that was written to a dead connection still starts the count, since the device cannot know that it did not arrive.

**Test.** `TestUnansweredJoinSurvivesACrashSoonAfterARestore` failed in 10 of 10 runs without the fix.

**Failed attempt.** The first test cut the answers when the `Join` was sent. The server then never committed it, and the test's unbounded wait hung.
