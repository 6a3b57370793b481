# An update that returned after a disk loss undid a later one

**Found by** a model tester, on real servers.

**How it showed.** With both mirrors down, a device made two updates that reached only a fourth server. Its own server lost its disk. The device resumed and became a sender, with a mirrored
acknowledgement. When the fourth server returned, every roster showed the device as a listener again, and it could not encrypt.

**Cause.** An update has the revision of the known entry plus one, and the highest revision wins. The restored server reused a lower revision.

**Fix.** Only the device knows its last update after every fault of its server. Both SDKs now send it again when their own roster entry changes to other content while no update is pending.
That also repairs an update of which no copy remains.

**Rejected.** A revision from the wall clock fails on a replacement machine whose clock is behind. It also misses an update that equals the restored entry, for which the server writes no event.
Remembering the update in the server's memory fails at the next restart or failover.

**Cost.** Rosters show the earlier content for one round trip. An SDK of release 0.2 keeps the fault.

**Tests.** `TestRevertedEntryIsUpdatedAgain`, and `restored-entry.test.ts`.
