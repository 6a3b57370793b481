# After a restore, `WatchEvents` skipped erased events silently

**Found by** a model acting as tester, on real processes.

**How it showed.** A stay followed a backup, and was erased. After the restore, a backend with an earlier cursor got the later events without `NOT_FOUND` or `has_deleted_events` (A12). The simulation showed the same for another server's user.

**Cause.** The stream finds a deletion by an index entry whose event is gone. The backup had no entry, and nobody could return the event.

**Fix.** A deletion that skips events which the store lacks adds an entry without an event, if it comes from the server's own log, or from a peer that is being compared after a loss.

**Cost.** The gap can be reported before the events that preceded it. A rollback that loses only other servers' events leaves no evidence, and counts as a downtime, in which the server never had them.

**Test.** `TestRestoreHidesNoErasedEventFromTheStream`.
