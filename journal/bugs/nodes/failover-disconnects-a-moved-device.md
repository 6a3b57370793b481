# A failover disconnects a device that has moved

**Found by** CI: `TestMovesSurviveTheLossOfANode` had one or two unplanned reconnections in 11 of 144 runs that lose the leader, and in none of 60 before the request window.

**Cause.** An edge repeats each attached membership to a new leader, as a copy of the `Join` that attached it. For a device that had moved, the copy kept `is_move`.
If it had to wait for the window, the edge refused it as a late move, and closed a connection that had never been at fault. On a large server nearly every such copy waits.

**Fix.** The copy is no move. The bug may explain some of the [unplanned reconnections on separate machines](../../decisions/speed/large-server-recovery.md), which were not run again.

**Test.** `TestResumeOfAMovedDeviceIsNoMove`.
