# The simulation's disk faults missed recycled write-ahead logs

**Found by** a model developer, when a slow fsync did not slow a failover.

**Symptom.** After a few memtables, no simulated write error or delay reached the log. `TestNodeDiskSchedules` passed on code that could not survive a hung fsync.

**Cause.** The `ReuseForWrite` of Pebble's `errorfs` returns the file without its injector. The delay of an fsync also ended at a log of 64 KiB.

**Fix.** `reopeningFS` renames and opens instead, and a `DiskFault` has no such limit.

**Test.** `TestNodeDiskSchedules` now fails on that code, with seed 11.
