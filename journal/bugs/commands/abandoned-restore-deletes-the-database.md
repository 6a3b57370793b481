# An abandoned `restore` deleted the database of a running server

**Found by** a model acting as tester.

**How it showed.** The input of `restore -` stalled, and its terminal was closed. A second `restore` succeeded, and the server started and acknowledged a suspension.
When the first command's input ended, it emptied `data/`. The server had no peer, so the suspension was lost.

**Cause.** `restore` ignored its first signal. It took no lock, so the second command read the marker as that of a crash, and the first one's cleanup deleted whatever the directory had.

**Fix.** `store.Restore` holds the directory's lock throughout, and skips the archive's own `LOCK` file, which would replace it. A signal ends a stalled read.
Every command used to handle SIGHUP even under `nohup`, which would now have ended a restore too. An ignored SIGHUP stays ignored.

**Cost.** A restore that is paused or stalled must be ended before another can run.

**Test.** `TestRestoreRefusesADirectoryThatAnotherRestoreIsFilling`, `TestCanceledRestoreEndsWhileItsInputIsStalled` and `TestRestoreUnderNohupOutlastsAHangUp`.
