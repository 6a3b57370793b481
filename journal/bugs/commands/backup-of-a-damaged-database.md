# `backup` and `restore` exited 0 with a damaged table or log

**Found by** a model tester as two leads, from the code. The regression tests reproduced both.

**Symptom.** With one flipped bit in a table, the backup and its restore succeeded, and the damage showed only when that block was read. With
one in the last records of the write-ahead log, or a gap in its copy, the restored database silently lacked the writes from there on.

**Cause.** The archive's checksum covers the bytes that were read, whatever they are. Pebble's checkpoint links the tables without reading
them, and copies the write-ahead log while it is being written. A reused log file has its old length, so a writer can fill a part that the
copy has passed, and overtake it. That race was not seen on a real disk; the test injects its result.

**Fix.** `Backup` opens its checkpoint read-only, checks that it reaches the sequence number that the store had before, and verifies every
block of every table. It repeats a checkpoint whose log fails, up to five times. `Restore` verifies the tables too, for older archives.

**Rejected.** Flushing first and omitting the log. A flush that finds the disk full fails the store, so a backup could cause an outage.

**Cost.** A backup reads the database twice, and sends nothing during the first pass. A restore reads it once more. A damaged database gives
no backup: restore an earlier one, or recover from the mirrors.

**Tests.** `internal/store/backup_verify_test.go`.
