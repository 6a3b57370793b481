# Concurrent edits of the directory or the key file were lost

**Found by** a model acting as tester.

**How it showed.** Of 20 concurrent `directory revoke` commands, all exited 0, and the file had 9 revocations. Of 20 `key rotate` commands, 10 printed a key that the file lacked. Publishing such a key stops the server.

**Cause.** Each command read the file and replaced it, without a lock.

**Fix.** `atomicfile.LockForEdit` locks the file from the read to the replacement. A waiter that finds the file replaced locks the new one.

**Cost.** None measured. Windows, and file systems without `flock`, have no lock.

**Test.** `TestConcurrentEditsOfOneFileAllTakeEffect`.
