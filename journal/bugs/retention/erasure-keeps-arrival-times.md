# An erasure kept the arrival times of a stay

**Found by** a model developer, from the code.

**How it showed.** In the core's tests, an erased stay with an [unconfirmed date](retention-origin-clock.md) kept its arrival times. The stay's tombstone has the leave's event ID, which is their key. Without a retention period they stayed for good.

**Cause.** Only the expiry of an arrival deleted its rows.

**Fix.** An erasure deletes them with the events, also in a replay.

**Cost.** Four more deletions for each erased event.

**Not bugs.**

- The tombstone keeps the leave's event ID and reason. They make the leave final if a copy of the join arrives. The ID is a hash of a body with a random public key, so it confirms no guess of a name or a time.
- The row of an expired device keeps the IDs of the room events that preceded its join. They decide whether a moderator has removed it since, and those events remain anyway. The operator's page now lists both.
- An erasure by an unreleased build may have left join or arrival times. No release wrote either kind of row, and nothing links one to a user once the events are gone, short of guessing the device ID.

**Test.** `TestErasureDeletesArrivalTimes`.
