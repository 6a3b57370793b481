# A failed read of the Raft log crashed the node

**Found by** a model tester, who made the leader's `pread64` fail with EIO while a follower caught up.

**Symptom.** The process panicked in `raftLog.slice`, and stayed down without a service manager.

**Cause.** Raft panics on an error of `Storage.Entries`. `Node.Run` recovers that only if the store has failed, and Pebble
returns an I/O error of a read to its caller alone.

**Fix.** Every read of the database (`getRow`, `scanRange`, `findLastKey`, `readMetadata`, `Export`) records its error as the
store's failure. An error of a visitor does not count. The server then reopens the store, as after a failed write.

**Cost.** A read error in an API request now ends the run too, as one in the core always did.

**Test.** `TestReadErrorFailsTheStore`, which fails without the fix.

The first fix gave a `RoomReader` no failure to record to, so a read error during a start panicked. The full suite showed that; the test now has the case.
