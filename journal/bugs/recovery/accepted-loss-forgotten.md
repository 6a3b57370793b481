# A restart after `accept-loss` waited for the same mirror again

**Found by** a model tester of the operator's tools, on real processes. The [wait for both mirrors](stale-mirror-restore.md) caused it.

**How it showed.** A server lost its disk, and its operator accepted the loss of a mirror. At a later plain restart, a peer that had been down returned an event from before
the loss. The server stopped serving until `accept-loss` was run again.

**Cause.** Any own event that the disk lacked counted as a new rollback. An unmirrored event from before a complete restore had the same effect while a mirror was down.

**Fix.** The store keeps the time at which its last restore ended (`v/restored-at`, which earlier releases ignore). An event from before then starts no wait
(`RecordLostEvent`). It still counts as a loss for the memberships. A restore time in the future is ignored.

**Rejected.** Storing the accepted names. That mirror may return and acknowledge a ban, and a snapshot from before its return would then excuse it.

**Cost.** If the wall clock steps back past the restore time and catches up again, a peer's events from that interval do not show a rollback. A mirror's records still do.

**Left as it is.** After a lost key file, the new database has had no restore. If a peer returns an event during its start while a mirror is down, it waits, and names `accept-loss`.
It cannot know that the mirror's copy is unreadable before that mirror answers.

**Test.** `TestEventOfAnAcceptedLossStopsNoLaterStart` in the simulation, which also requires the wait after a second rollback.
