# Concurrent edits of the directory or the key file were lost

**Found by** a model acting as tester.

**How it showed.** Of 20 concurrent `directory revoke` commands, all exited 0, and the file had 9 revocations. Of 20 `key rotate` commands, 10 printed a key that the file lacked. Publishing such a key stops the server.

**Cause.** Each command read the file and replaced it, without a lock.

**Fix.** `atomicfile.LockForEdit` holds a lock from the read to the replacement.

**A regression,** found by a model acting as reviewer. The first fix locked the edited file itself, and waited without a limit. A script that serialised its edits with `flock directory.toml rollcall ...` hung for good,
and any user who could read the directory could block a revocation. The wait ignored Ctrl-C, so an interrupted `directory revoke` took effect 3 s later.
The lock is now on a temporary sibling that only the file's writers can open. The wait ends with a signal or the command's timeout, and the error names that sibling.

**Cost.** None measured. Windows, and file systems without `flock`, have no lock.

**Tests.** `TestConcurrentEditsOfOneFileAllTakeEffect`, `TestEditIgnoresALockOnTheFileItself`, `TestEditThatIsCanceledDuringItsWaitChangesNothing`.
