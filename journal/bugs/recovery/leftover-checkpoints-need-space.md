# A leftover checkpoint kept a server with a full disk down

**Found by** a model tester, as a lead. A model developer killed a real server and filled its 40 MiB file system with a file under `data/checkpoints`. The server then could not open its store.

**Cause.** Checkpoints and the page file of a crashed process were removed only after Pebble had opened, for which it must write.

**Fix.** The store takes Pebble's lock itself, removes them, and then opens the database. Without that lock, a second process would remove the files of a running server.

**Test.** `TestOpenRemovesTemporaryFilesBeforeItNeedsSpace`.
