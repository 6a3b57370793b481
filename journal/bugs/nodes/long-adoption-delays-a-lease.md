# A silent device stayed listed during a long adoption

**Found by** a model that [reviewed the takeover](../../decisions/checking/takeover-review.md). It is K37.

**Symptom.** If a new leader needed about 15 s or more for its rooms, a silent device was listed for over 30 s (P2). Another server's entries could expire as late.

**Cause.** Leases fire and entries expire only in an adopted room. The leader looked once, at its start, for rooms with an old lease or renewal, and only among the preloaded ones.

**Fix.** That check repeats every 5 s until the adoption has ended, and reads the entries of a room that is not preloaded from the store. Its rooms are adopted on the lane of the timers, so they wait for no other room.

**Cost.** One lookup for each member in 5 s, outside the event loop. The background adoption no longer waits for the first check.

**Test.** `TestLeaseFiresInTimeDuringALongAdoption` and `TestEntryOfALostServerExpiresInTimeDuringALongAdoption` in the simulation.
