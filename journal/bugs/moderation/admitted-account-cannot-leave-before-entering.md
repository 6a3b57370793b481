# An admitted account could not leave before its server had the room

**Found by** a model acting as tester, on real processes, in a [review](../../decisions/checking/rights-review.md).

**How it showed.** An account was admitted through a lock, on a server with nobody else in the room. `LeaveRoom` answered that it is not in the room, and its next join passed the lock. After one join, the same request ended the admission.

**Cause.** `LeaveRoom` looked for the admission only in a copy of the room that the server already had.

**Fix.** It looks in the current room, which it fetches anyway to decline an invite.

**Cost.** None.

**Test.** `TestAdmittedAccountLeavesBeforeItsServerHasTheRoom`.
