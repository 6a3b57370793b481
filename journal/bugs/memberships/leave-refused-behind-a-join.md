# A leave behind a join got a final refusal

**Found by** two model testers, on real servers.

**How it showed.** An invited user sent `JoinRoom` and then `LeaveRoom` while its server bootstrapped the room. The leave failed as "is not in room", and the user stayed joined (A3).

**Cause.** `LeaveRoom` tries a leave and then a decline, in separate turns. The join ran between them, so both were refused.

**Fix.** A refused decline is followed by the leave again, at the cost of one more turn. A join that its client has given up is also [checked again after the bootstrap](../api/abandoned-write-races-at-the-heal.md).

**Test.** `TestLeaveBehindAJoinInTheSameBootstrapSucceeds`.
