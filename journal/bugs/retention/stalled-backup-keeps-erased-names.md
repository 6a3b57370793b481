# A stalled backup kept erased names on the disk

**Found by** a model tester, on real processes. `user erase` reported completion while `data/checkpoints` still had the user's display name.

**Cause.** A backup's checkpoint has links to the tables and a copy of the write-ahead log until its client has read the archive. A purge looked only at the
database's own files. A store that another node is sending is staged in the same directory, and was missed too.

**Fix.** A purge ends only when the checkpoints and staged stores that exist after its compaction are gone. It removes those that nothing uses, and aborts a backup
whose output blocks for 20 s meanwhile. The backup's files are then closed and removed at once, and its client gets the reason when it reads on.

**Rejected.** Waiting without a timeout lets one paused client stop all retention and erasure. Aborting every backup lets any erasure in the federation fail it.
Unlinking the open files only hides the data.

**Cost.** A running backup delays the confirmation, and the next sweep, until it ends.

**Tests.** `internal/store/temporary_directories_test.go`.
