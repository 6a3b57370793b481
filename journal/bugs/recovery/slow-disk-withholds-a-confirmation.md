# A slow disk left a sender waiting for a confirmation that nobody pushed

**Found by** a model developer, as a rare failure of `TestSlowDiskShedsJoinsAndTheRunningCallLosesNothing`: 4 of 240 runs.

**How it showed.** With an fsync of 3 s on a sender's server, a member on another server missed about 1 s of its frames (P5).

**Cause.** A device that gets a confirmation over 3 s old stops asking, because its server pushes the next. The core decided on that push by the age before its commit, which was 1 s.
So the sender heard only the answers to its regular keep-alives. If those fell late in each fsync, the other server never looked fresh, and the sender switched to a key that it had not sent there.

**Fix.** The edge records that it has written such a confirmation, and pushes the next itself. The test then passed 600 of 600 runs.

**Cost.** While confirmations are over 3 s old, up to two more writes a second to each sender for each origin. Those of one commit share a write.

**Test.** `TestConfirmationIsPushedOnlyAfterASilentOneWasWritten`.
