# A record of over 15 MiB stopped mirroring

**Found by** a model tester, as a lead. It was reproduced in a unit test, and not on real processes.

**Cause.** A record has to fit one link message, and no later record can pass it. Only events ended a record at 1 MiB. Tombstones, access rules and deletions did not,
so enough of them during one stalled commit could exceed the limit, and so could the deleted ranges at the start of a snapshot.

**Fix.** The commit pipeline and the compaction split an encoded record of over 4 MiB between its fields, whatever has added them.

**Cost.** None. A store that already has such a record still cannot mirror it; none is known.

**Test.** `TestOversizedLogRecordIsMirroredInParts`.
