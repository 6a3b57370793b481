# After a deferred room's checkpoint, its history omitted stays without an error

**Found by** a model acting as tester, on real servers, in a [review](../../decisions/checking/fragments-and-leases-review.md) of the fragmented turns. No release has it.

**How it showed.** A call of 100 devices made hundreds of updates a second for 20 s, with churn. The link to another server of the room carried 256 kbit/s.
When that server's roster was correct again, its `ListRoomEvents` succeeded, and lacked acknowledged events of 17 and 14 memberships in two runs. Without the updates it lacked none.
In a call of 700, the gap lasted for over a minute. The events did arrive later.

**Cause.** A history is refused while an offer is a backlog, and only a first summary or an answer made it one. A deferred room's checkpoint is followed by an ordinary summary, and a fragmented one by none until the deferral ends.

**Fix.** The checkpoint itself offers the events below it, as a backlog. The same run now gets `UNAVAILABLE` with the cause, and later the whole history.

**Rejected.** A fetch that starts a second after the checkpoint. It competes with the deferred room for the link, and its one run kept a leaver for 16 s.

**Cost.** If no summary starts the fetch within a minute, it starts during the deferral.

**Test.** `TestHistoryIsRefusedUntilTheEventsBelowADeferredCheckpointArrive`.
