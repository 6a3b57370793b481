# A late node sent its segments in random order

**Found by** a model acting as tester, on real processes.

**Symptom.** Two of three nodes acknowledged a stay, an erasure and a second stay. One went back to a disk snapshot and served with the third. When the other returned, the second stay was lost for good in 8 of 12 attempts, unless a mirror had it.

**Cause.** The erasure's compaction split an event stream over a snapshot and a new segment. The node listed its orphaned records by key, so by each segment's random ID. The leader dropped the events whose predecessors had yet to arrive, and the node then deleted them.

**Fix.** The node sorts the segments by their headers, as a restore does. A segment whose header is not orphaned comes first, because the leader has its beginning.

**Cost.** One more read of up to 256 KiB for each segment and pass. No format or protocol changes.

**Tests.** `TestOrphanedRunsAreListedInReplayOrder` has fixed IDs. `TestStayAfterACompactionOnALateNodeIsReplayed` has random ones, and failed in 8 of 12 runs without the sort.
