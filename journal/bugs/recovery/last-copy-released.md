# A compaction deleted the only current copy of the log

**Found by** a model tester of the operator's tools.

**How it showed.** One mirror is down, and the other lacks the quota for the old and the new log together. The server told that one to delete its copy, and
refilled it. A disk loss during the refill took every event since the first mirror had stopped.

**Cause.** `emptyFullCopy` skipped a mirror without a link, and never compared the two copies.

**Fix.** A copy is released only if the other mirror is linked and has acknowledged each of its records, or a snapshot that supersedes it (`isCovered`). Requiring a
*current* mirror would have left two full ones stuck for good; with the comparison, the shorter copy goes first.

That alone let a compaction stop the only working mirror, so that receipts went out unmirrored. It now waits instead, and the health check `log_compaction` says why.
Letting a mirror exceed its quota by a snapshot was rejected, since the quota is its operator's only bound on a peer.

**Cost.** With one mirror, a quota below the size of both logs has to be raised before an erasure completes or a full mirror accepts records again.

**Tests.** `TestFullMirrorKeepsTheOnlyCopyOfARecord` and `TestCompactionWaitsInsteadOfFillingTheOnlyLinkedMirror`. `TestRandomOperationsLoseNoMirroredRecord` draws outages, quotas,
compactions, restarts, changes of mirrors and one disk loss. Its first 60 seeds catch a restore from one mirror, and not this bug.
