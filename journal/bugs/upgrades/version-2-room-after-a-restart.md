Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A restarted server created rooms of version 2

**Found by** a model tester, in a federation that never ran release 0.2.

**How it showed.** For about 15 s after a restart or failover, while any other server was unreachable, new rooms had version 2.

**Cause.** A store with a room of version 3 proves that every server supported it. That counted for a server whose probe had failed, but not for one whose probe was still running.

**Fix.** For new rooms it counts for both.

**Regression.** The first fix also upgraded existing rooms that early. A second tester rolled one server back to release 0.2, and let it enter a room while another restarted. That one then upgraded the room,
and split the call. Upgrades wait for the probes again.

**Cost.** A server of release 0.2 that was added later is also refused the rooms that are created before its first hello.

**Test.** `TestRoomIsUpgradedOnlyOnceEveryServerSupportsIt` and `TestNoRoomIsUpgradedBeforeTheFirstProbesEnd`.
