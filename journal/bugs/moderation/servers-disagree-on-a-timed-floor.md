# After an outage of all servers, they disagreed on a timed floor

**Found by** a model acting as tester, on real processes with new boot IDs.

**How it showed.** An expired floor returned on a server that was restored or entered the room. A server that returned with a fast wall clock ended a running floor for its own listeners, also after its clock was corrected.

**Cause.** Each server estimated the unmeasured downtime once, from its own wall clock, and had no wall date for a grant that it got afterwards.

**Fix.** [The server that signed the floor decides](../../decisions/roster/ended-rights.md), and revokes it when it ends.

**Cost.** One call event for each floor that expires.

**Tests.** `TestServersAgreeOnATimedFloorAfterAnUnmeasuredDowntime`.
