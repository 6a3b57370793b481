# Each failed attempt to open the store left a file

**Found by** a model tester, as a lead. A model developer started a real server on a full disk, and its data directory grew from 16 to 31 files in 15 s.

**Cause.** Each attempt writes the write-ahead log to a new table. After the first error the store [discards every change](../../decisions/failures/disk-failure.md), and so also Pebble's removal of that table.

**Fix.** A failed attempt removes the files that it added, unless it has created the marker of a new manifest. Until then nothing refers to them.

**Not changed.** After that marker, nothing is removed, because either manifest may be the durable one. A disk that accepts a whole manifest in every attempt, and fails just after it,
still collects a manifest and a log each time. A full disk cannot go on doing so. Those files, and the output of a compaction that the first error interrupted, stay until an attempt succeeds.
Thirty attempts that failed at the options file left 37 files, and the next success left 8, with no record lost. Deleting earlier would risk data on a disk whose syncs fail.

**Test.** `TestFailedOpenLosesNoRecordAndLeavesNoFileWithoutANewManifest` fails each write in turn.
`TestSuccessfulOpenRemovesTheFilesOfAttemptsThatFailedAfterTheirManifest` has the thirty attempts.
