# A server that learned of its rollback late ended the lease of an offline device

**Found by** the simulation's random schedules (multi-disk seed 1205). The [wait for both mirrors](stale-mirror-restore.md) caused it.

**How it showed.** A server served from a disk snapshot while both mirrors were down. One returned and showed the rollback, while a device was offline for 9 to 15 s.
The device rejoined as a new membership (P6).

**Cause.** The server starts a new run to wait for the other mirror, and that run had a grace period of 9 s in place of the leases.

**Fix.** The edge outlives the run, and has a copy of every lease. A run that restores its log reads it, and commits no leave before that lease would have fired
(`ContinueLeases`). The membership stays unresumed, so it gets no key before its device proves its lease (P4).

**Wrong guess.** A server of one node was thought to have no copy of its leases. A longer grace period was rightly rejected, as it would keep a silent device beyond P2's 30 s.

**Cost.** The server's renewals stay partial for up to 20 s, not 9 s, if a device is silent then.

**Tests.** `TestLateEvidenceOfARollbackEndsNoRunningLease` in the simulation fails without the fix. `TestLateEvidenceOfARollbackExtendsNoLease` checks the other side.
