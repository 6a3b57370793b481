# A disk error during the first load ended the process

**Found by** a model acting as tester, by reading (K73).

**How it showed.** A server exited if its page file failed while it loaded its rooms, or its disk returned `EIO`. The same error a second later only made it reopen the store.

**Cause.** Any failure of the first run, except a full disk, counted as a mistake of the operator's.

**Fix.** `EIO` and the page file's errors count like a full disk: the server logs the cause, refuses requests with `STORAGE_FAILED`, and tries again. A damaged row or a wrong permission still ends the process.

**Tests.** `TestStartWaitsForAFailingDisk` and `TestStartWaitsForAFailingPageFile`.
