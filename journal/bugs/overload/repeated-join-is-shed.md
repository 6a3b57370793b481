# A repeated join was shed after a restart, and its membership expired

**Found by** a model acting as tester, with seed 7661 of `TestSlowMachineSchedules`.

**How it showed.** A join was committed but not acknowledged when its server crashed. The device repeated it during a storm of joins, and its membership expired at the end of the grace period (P6).

**Cause.** The edge exempted a `Join` from shedding only if its roster listed the membership, and a roster can omit an unresumed one.

**Fix.** The edge also asks its lease replica, for the packet budget and for the window, and once more before it sheds a waiting join. It costs a lookup for each join.

**Test.** `TestRepeatedJoinOfAnUnresumedMemberIsNotShed`.
