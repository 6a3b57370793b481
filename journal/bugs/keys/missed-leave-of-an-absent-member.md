# A watch missed the leave of an absent member

**Found by** a model tester as a lead, and then reproduced in the core's tests.

**How it showed.** `WatchRosters` opened during a prolonged grace period after a long outage, and named a missing device in `absent_members`. No change ever removed it, so an SFU
would forward for it until the stream ended.

**Cause.** The roster had already hidden the entry, so its leave was no change.

**Fix.** The stream awaits its own server's absent members too, and reports the leave of one that no change has named.

**Cost.** Each seal of the room visits the members that a stream still awaits.

**Test.** `TestWatchThatOpensInAProlongedGracePeriodReportsTheLeaveOfAnAbsentMember`.

A related lead is [no bug that can be fixed](../../decisions/failures/lost-leaves.md#what-no-design-can-do): a device that was silent for 14 s before a rollback cannot prove its lease 6 s later. The lost part of the log may
have fired it, so it rejoins (P4).
