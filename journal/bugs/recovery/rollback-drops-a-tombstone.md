# A tombstone that release 0.4 had replayed was dropped after the next upgrade

**Found by** a model acting as tester, on real processes. No release had tombstones.

**How it showed.** A server with the [tombstone of a revoked link](restore-revives-a-revoked-link.md) was rolled back to 0.4, lost its disk, and was upgraded again. After an erasure and the restore of an older backup, the link issued a token (P1, P9).

**Cause.** Release 0.4 stores a replayed tombstone among the links of its room, without its reading of the elapsed clock. The compaction looked only under the tombstone's own key, and the sweep took the row for one that had expired.

**Fix.** The lookup reads both keys, and the sweep replaces a tombstone without a reading by a new one.

**Cost.** One more read for each link in a replay, and for each tombstone in a compaction. Until the next sweep such a row is listed as a revoked link of 1970. A sweep or a compaction by release 0.4 still drops it.

**Test.** `TestTombstoneOutlastsAReplayByThePreviousRelease`.
