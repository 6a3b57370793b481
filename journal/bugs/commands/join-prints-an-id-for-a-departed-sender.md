# `rollcall join` printed an ID for a sender who had left

**Found by** a model developer.

**How it showed.** A sender's last lines appeared under a membership ID in hex. With real processes and a listener whose output was blocked for 5 s, 35 of 100 lines did.

**Cause.** Frames take another path than the roster, and still decrypt after their sender's leave. The printer looked the name up only in the present roster.

**Fix.** The printer has its own roster watcher, which never waits for the console, and keeps the names of at least the last 20,000 members that left.
Caching a name at the sender's first frame was rejected, because the only frame can follow the leave.

**Cost.** A map entry for each member, and for at most 40,000 former ones.

**Test.** `TestFrameOfADepartedSenderIsPrintedWithItsName`.
