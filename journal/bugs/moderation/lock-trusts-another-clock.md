# A lock compared stored departures with the wrong wall clock

**Found by** a model, and kept as a known issue with a test (K35).

**How it showed.** After a restart, a lock kept every leaver of the last hour from a server whose clock was an hour ahead, and no recent leaver from one that was behind.

**Cause.** A stored leave has its origin's wall date, which the lock compared with its own server's clock.

**Fix.** A summary that asks or answers states its sender's wall clock, and the lock compares the leaves with that. It keeps no leaver whose date is over a minute in the future.

**Rejected.** The clock in a link's handshake can be days old when an idle room loads. Keeping nobody of an unreachable server would lock out its recent leavers although all clocks are right.

**Cost.** 8 bytes in such a summary. [A step of the clock](../../../test/known-issues/lock-trusts-a-wall-clock) still misdates a leave.

**Test.** `TestLockAfterARestartIgnoresAnotherServersClockOffset`.
