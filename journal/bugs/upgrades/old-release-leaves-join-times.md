Superseded by [the order of joins on the elapsed clock](../../decisions/roster/join-order.md).

# An erasure during a rollback left the user's join times

**Found by** a model acting as tester, on real servers.

**How it showed.** A user attended calls on an upgraded server. It was rolled back to release 0.2, erased the user, and was upgraded again. The files still had the time of each device's last join, also after a second erasure.

**Cause.** Release 0.2 deletes the events, but not [the rows with those times](../retention/erasure-keeps-an-expired-join-time.md). Their keys are hashes of the device ID, which only the events had.

**Not fixed.** No fix was built. A row names a membership but no room, so finding those without events takes a join of all such rows with all of the server's stays, while stays begin and end.
A wrong deletion would let a delayed join undo a hang-up. To avoid the residue, erase after the upgrade.

**Test.** `old-release-leaves-join-times`, which is expected to fail. It writes the row back as release 0.2 leaves it.
