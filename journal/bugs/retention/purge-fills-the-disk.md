# Another server's erasure filled a nearly full disk

**Found by** a model tester, as a lead. A model developer reproduced it on a real server, whose store had been given 60 MB of records and a purge request.

**How it showed.** With 12 MiB free, the purge filled the disk in its first second, and the store failed. The partial tables stayed, and so did the request.

**Cause.** Every erasure makes every server purge its files, which rewrites tables. Only the [compaction of the log](compaction-retry.md) checked the free space.

**Fix.** From the start of a purge until one succeeds, a compaction is aborted when under 8 MiB are free. Pebble deletes its output, and the store goes on. The purge is repeated once
8 MiB more are free, or after 10 minutes, and `log_compaction` fails meanwhile. The same server kept its 12 MiB, and finished the purge within 2 s of getting more.

An estimate before the purge was rejected: the size of the tables would postpone just those purges that free most of them.

**Cost.** The erasure stays unconfirmed meanwhile. A follower only logs the delay. Other compactions and flushes can still fill a disk.

**Not changed.** A server that still waits for its mirrors reopens a failed store only at its next write, or when that wait ends. It is unready meanwhile in any case.

**Test.** `TestPurgeWaitsForDiskSpace`.
