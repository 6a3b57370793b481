# A joiner listed its own expired membership

**Found by** a model acting as tester, in an [outage of 25 s](../../decisions/checking/restart-and-thin-link-review.md#leads): three joiners listed their own memberships 13 to 16 s after those had expired (P3).

**Cause.** A first snapshot can wait for a retransmission until the lease is over. Both SDKs held every member of a late frame except their own. The tests reproduce that; the original run was not repeated.

**Fix.** The key ring still gets the own entry at once, but the roster omits it, and the join is incomplete, until a frame is not late or has a confirmation from the last 5 s.

**Rejected.** Asking for another snapshot would never end on a link that needs over 4 s for one.

**Cost.** On a path whose frames are all over 5 s old, a device that is alone in its call no longer completes its join. One with other members did not before.

**Test.** `TestLateFirstSnapshotListsTheOwnMembershipOnlyIfItLasts`, and "a late first snapshot lists the own membership only if it lasts" in TypeScript.
