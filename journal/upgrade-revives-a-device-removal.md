# An upgrade made an earlier removal of a device refuse its rejoin

**Found by** a model tester, as a regression of [the rejoin invariant](rejoin-invariant.md).

**How it showed.** A moderator on an upgraded server removed a device whose home server ran release 0.2. The user joined again by hand, the lease fired, and the home server was upgraded. The rejoin was refused as `REMOVED_FROM_CALL`.

**Cause.** An `Expiry` of release 0.2 has no baseline, so every removal of that device counted as later.

**Fix.** If the device was ever removed, the parents of the membership's leave are the baseline. That alone could admit a series in which release 0.2 had [ignored a removal](removal-misses-an-expired-device.md), so each removal must also be dated before the user's decision to join.

**Cost.** Such a rejoin scans the keys of its server's call events in the room. It is still refused if the moderator's server had a clock that was ahead by more than the time between the removal and the join.
A device that release 0.2 had already readmitted despite a removal is admitted again if that clock was behind, or if a reload has restarted the age of its decision.

**Test.** `TestExpiryOfVersion02IsOrderedAgainstDeviceRemovals`.
