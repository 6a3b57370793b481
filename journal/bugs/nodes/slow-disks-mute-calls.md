# With an fsync of 2 s, all calls were muted, and other servers removed the live members

**Found by** a model acting as tester, on real servers of release 0.4, in four of four runs.

**How it showed.** Each fsync of three voters took 2 s, under light churn. After 14 s the senders were muted (P5), and after 36 to 48 s another server removed the live members (P6).
A server of one node muted its calls too, and leaves took up to 14 s there.

**Cause.** Confirmations and renewals are released with their batch, and a commit took about three fsyncs, 5.6 s on average. The core and the mirror of another server's log
each just missed the other's fsync.

**Fix.** After a commit of 0.5 s or more, all writers share the next one.

| Where | Change |
| --- | --- |
| A leader | It has one proposal in flight, and makes the next 50 ms after that has committed |
| Every node | The commit index gets no fsync of its own if an entry's fsync has stored it |
| The store | No fsync starts within 25 ms after a slow one. Before, only a caller that had waited for that one was delayed |

In one run each, a commit took 2.3 s on three voters and 2.0 s on one node. No sender was muted, no frame failed and nobody was removed. Joins still wait, as the promise allows.

**Wrong guess.** The first plan was to send renewals for the durable prefix without awaiting the open batch. That would also confirm a member whose ban is in that batch, and
the peers' confirmations would still wait for it. [Old renewals that extend entries](../../decisions/failures/peer-backlog.md) ended the removals by themselves, but not the muting.

**Cost.** One slow commit, as after a pause, delays the next by up to 50 ms. Confirmations still wait for one fsync, so far slower disks still mute calls.

**Tests.** `TestSlowDisksKeepTheCallUnderSteadyWrites` and `TestWritersThatASlowSyncReleasesShareTheNextOne`.
