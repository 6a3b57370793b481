Superseded in part by [mirror-quorums](../../decisions/failures/mirror-quorums.md).

# A failover restarted a join's wait for a mirror

**Found by** a model tester's checker, on real processes.

**How it showed.** A server of three nodes lost its links to the other servers, and its leader was killed 5 s after a join. The join took 12.2 s (P8).

**Cause.** Each leader waits 6 s for a mirror, and the new one did not count the time that the join had waited.

**Fix.** A join states its age. While no mirror is linked, its wait ends 9.25 s after the device's request. The same run now takes 9.4 s. A shorter wait for every request was rejected,
because a link through a relay needs the 6 s.

**Cost.** A join that a slow failover has delayed to about 9 s can get `is_mirrored` false just before a mirror is linked. Leaves and updates state no age, and wait up to 6 s under each leader.

**Test.** `TestFailoverDoesNotRestartTheWaitOfAJoinForAMirror` in the simulation.
