# A malicious mirror interrupted a server with each lost record (K59)

**Found by** the developers, as a cost of [the one replay](../../decisions/failures/one-replay.md).

**How it showed.** A mirror that alone had lost records listed one more after each replay. In the test it ended a run for each, and each such end interrupts the whole server (P5, P6). It could also prolong the next recovery by 10 s for each record.

**Cause.** Any authentic record that the log lacked ended the run, however often its source had claimed to have served everything.

**Fix.** A source that has ended a run waits a minute before it can end another, and twice as long each time, up to a day. That allows 11 interruptions on the first day, and then one a day. Meanwhile no recovery waits for it, unless a quorum needs it.
Ignoring it for good was rejected: an honest mirror has a second part if one of its own nodes returns with a longer copy.

**Cost.** Such an honest second part is replayed up to a minute later, and the server serves without it meanwhile, as it does while that mirror is unreachable.

**What remains.** The delay is in one process's memory, so each node that becomes the leader starts again. A mirror that a start must hear can keep it waiting, as a dead one does. The log names it, and the operator accepts the loss.

**Tests.** `TestMirrorThatReleasesRecordsOneAtATimeEndsFewRuns`, `TestMirrorThatHasEndedARunProlongsNoRecovery`.
