# `backup` saved the empty database of a server that had not recovered

**Found by** a model tester, on real servers.

**Symptom.** A server had lost its disk and was waiting for its mirror. `rollcall backup` exited 0 with an archive that had no room.

**Cause.** `CreateBackup` required a run, but not a ready one.

**Fix.** It shares `getReadyRun` with the other reads of the store.

**Cost.** An unready server gives no backup. Stop it and copy `data/` to keep its state.

**Test.** `TestBackupIsRefusedUntilTheDatabaseIsRecovered` in the simulation.
