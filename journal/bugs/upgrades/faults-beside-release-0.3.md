# Promises broke beside a server or an SDK of release 0.3

**Found by** models acting as developers and as testers. Most were stated limits.

| How it showed | Cause |
| --- | --- |
| A server that started from a snapshot served without a mirrored ban (P1) | A mirror of 0.3 reports no reboot, so its old copy counted for the read quorum |
| A peer listed a silent device for 55 s while no leader lasted (P2) | It refuses a report of lapsed leases |
| A lifted ban applied again at a heal (P1, P6) | It repeats the lost decisions of a room of version 2 |
| A late removal refused a later join, or spared an earlier one | It states no removal's age |
| A join just after a removal's receipt was refused | It does not delay the receipt |
| A member of level 0 invited an outsider to a locked room | It checks no level for an invite |
| An SDK of 0.2 added a leaver after a paused write (P3) | No server could tell it from an SDK of 0.3 |
| A rollback never became ready | It cannot replay an event of room version 4 |

**Fix.** [That release is refused by name](../../decisions/interfaces/end-of-release-0.3.md), and the rollback goes to 0.4. The four expected-failure tests of these faults are deleted.

**What remains.** An event that 0.3 has signed keeps its meaning, also if it is delivered only after the upgrade. A malicious server can still sign such an invite in a room of version 3.

**Cost.** Operators upgrade to 0.4 first.

**Tests.** `TestPeerOfAnEarlierReleaseIsRefusedByName`, `TestNodeOfRelease03IsRefusedByName`, `TestSDKOfRelease04JoinsAndEarlierOnesAreRefusedByName`, `TestSDKRefusesAServerOfRelease03ByName`
and `TestRollingUpgradeAndRollbackDuringATownHall` run the real releases.
