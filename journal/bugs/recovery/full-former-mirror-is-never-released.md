# A full former mirror blocked erasures and restrictions

**Found by** a model acting as tester.

**How it showed.** A mirror reached its quota, and a new server then displaced it. Every present mirror was current, and `status` exited 0, but no erasure completed.
In a federation that had had three servers, no restriction succeeded either. A random run with small quotas showed the first.

**Cause.** The release of a former mirror waited until no push was in flight, and a refused push is never acknowledged.
Receipts need a quorum of the earlier mirrors too, but the health check and the refill after a compaction covered only the present ones.

**Fix.** A former mirror that refuses records is released like any other. `own_log_quota` and the refill cover every server that is sent the log.

**Cost.** None. If the earlier quorum needs a mirror whose quota cannot hold the log, restrictions stay unsaved until the quota is raised or the log shrinks. `own_log_quota` now says so.

**Test.** `TestFullFormerMirrorIsReleased` and `TestFullFormerMirrorThatReceiptsNeedIsReportedAndRefilled`.
