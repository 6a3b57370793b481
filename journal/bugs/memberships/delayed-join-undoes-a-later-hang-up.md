Superseded by [the order of joins on the elapsed clock](../../decisions/roster/join-order.md).

# A delayed join undid the hang-up of a later one

**Found by** two model testers.

**Symptom.** One tab's join stalled. A second tab with the same device ID joined and hung up. The first join was then admitted.
The same happened after the second tab's lease had fired.

**Cause.** A join's decision was compared only with the device's live membership, whose record is deleted with its leave.

**Fix.** Each admission also writes its decision time to one row for the device and room, which is mirrored. A first join that precedes it
by both the device's and the server's clock ends with `REPLACED`. Retention and erasure delete the row with its stay.

**Cost.** About 90 bytes of log, one row and one point read for each join.

**Test.** `TestDelayedJoinDoesNotFollowANewerOneThatHasEnded` in `simulation`, and `TestErasureDeletesTheTimeOfTheLastJoin` in `core`.

## After a step of a wall clock

A model acting as tester showed that the earlier join was still admitted if either wall clock had stepped back.
The server now also keeps the monotonic bounds of each device's last ended membership in memory, for at least 10 minutes or 16,384 leaves. They refuse a join that was certainly decided earlier.
That costs up to about 3 MB. The tests are `TestDelayedJoinUndoesNoHangUpAfterAClockStep` and `TestJoinRightAfterAHangUpIsAdmittedAfterAClockStep`.

It stays open once that memory is gone. After a restart, two runs give the server the same inputs: a delayed join after a step of the device's clock,
and a new join after the server's clock stepped back while it was down. The second must be admitted. A new leader could inherit the bounds, but that needs a new message between nodes, and was not built.
