# A store of format 6 did not open

**Found by** a model acting as tester.

**How it showed.** A server that commit 157a156a had run failed at each start with "the checkpoint of the elapsed clock has 32 bytes". Its backups and mirrored logs have the same checkpoint.

**Cause.** The stored checkpoint grew from 32 to 40 bytes, and that of a log record shrank to 24, without a step in the migration. No test opened a real store of format 6.

**Fix.** `DecodeCheckpoint` reads the 32 bytes, which are a prefix of the present form. The missing field is zero, which means that the store may lack records. A migration step would not have reached the mirrors' copies.

**Cost.** None.

**Tests.** `TestCheckpointOfStoreFormat6IsDecoded`, and `TestStoresAndBackupsOfEarlierReleasesOpenWhole`, which now runs the real 157a156a and e8296d42 too.
