# An erasure kept the join time of an expired stay

**Found by** a model tester.

**Symptom.** A device's lease fired, and `user erase` confirmed. The store still had the join's time, under a hash of room, user and device ID.

**Cause.** An erasure keeps the device's Expiry, which orders a rejoin against removals. Its `first_join` has times besides hashes.

**Fix.** Deleting a stay rewrites its Expiry rows without those times, in the store and the log.

**Cost.** Two more point reads for each deleted local stay. A rejoin after the erasure is ordered by event IDs alone.

**Test.** `TestErasureDeletesTheJoinTimeOfAnExpiredStay` in `core`.
