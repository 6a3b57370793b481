# An erasure was confirmed while a late mirror still held the stay

**Found by** a model tester.

**How it showed.** A mirror whose loss had been accepted returned over a slow link. `user erase --status` exited 0 during the fetch, and the erased name then returned to the server's files for 25 s.

**Cause.** A mirror counted as stale only for segments that a snapshot superseded. Records that the server lacked have passed no compaction, and counted as clean.

**Fix.** A peer is stale while it holds authentic records that the store lacks, also after its link ends, and after their replay while a compaction is pending. The status reads the mirrors before
and after the erasure, so a replay cannot end unnoticed between the two.

**Cost.** In a run that has restored records, their mirrors count as stale during a pending compaction, until they have dropped those segments.

**Test.** `TestLateMirrorIsStaleUntilItsRecordsAreReplayedAndFiltered`.
