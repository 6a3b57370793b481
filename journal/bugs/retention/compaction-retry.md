# Each interrupted compaction left a partial copy of the log

**Found by** a model tester of the operator's tools.

**How it showed.** A compaction filled the disk, and started again each time the store reopened. The partial snapshots took every megabyte that the operator added. Two
restarts during a compaction likewise took the log past the mirrors' quotas.

**Cause.** An unfinished snapshot was deleted only when a later one was complete, and nothing checked the free space.

**Fix.** Each attempt first writes an empty snapshot that supersedes the unfinished ones. That deletes them here and on mirrors of either release, and keeps a
mirror's copy from counting as a lost record. The attempt then waits until the disk has space for the snapshot, and stops if other writes leave under 8 MiB. If a
whole copy of the log does not fit, a first pass measures the snapshot, so a nearly full disk can still shrink.

Continuing the partial segment was rejected: after a rollback it would seal other records under the same nonces. Continuing in a new segment was too, because the previous
release takes a snapshot without an end for redundant.

**Cost.** An interrupted compaction starts from the beginning, so a server that restarts more often than one takes confirms no erasure. Only the leader's disk is
checked. A compaction needs 8 to 40 MiB beyond the new log.

**Tests.** `TestInterruptedCompactionsDoNotAccumulate` and `TestCompactionWaitsForDiskSpace`.
