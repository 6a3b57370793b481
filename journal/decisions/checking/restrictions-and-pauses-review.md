# Review of restrictions under wrong clocks, series of pauses, lease fetches and the replay's window

A model that wrote none of these changes read them, and ran real processes on six shared cores. It found two bugs, both caused by the changes, and fixed them:

- [The repair of a restriction ended a later floor](../../bugs/moderation/repair-ends-a-later-floor.md).
- [A second long pause hid live members from the devices](../../bugs/memberships/second-pause-hides-live-members.md).

The starvation of 32 nodes on two cores [recurred in one of three runs](../../bugs/nodes/keep-alive-exchange-starves-nodes.md), and stays open.

## Runs without a violation

| Run | What was checked |
| --- | --- |
| A town hall on four servers: a rolling upgrade from 0.4, backups of both releases, each disk wiped in turn, a rollback with the same restores, and a second upgrade | After each step, up to 96 bans, silences, liftings, admissions, removals, links, suspensions and invitations, from before, during and after the upgrade. One device kept its membership throughout |
| The same with a server of three nodes, without the restores of backups | The same |
| Two seeds of 40 rounds of suspensions and reinstatements of 24 users. Each round ends with a restart, wipe or restore, on either release, with a clock that is up to 10 minutes wrong | `ListDenials` has each user's last decision |
| The later floor again, after the fix, with the fast server and the third on release 0.4 | All three servers agree on the role that the last request gives |
| 16 rooms with stages on five servers: 910 requests, and 16 cuts and kills | The rules of the random driver |
| Pauses of 2, 9.5, 20, 30 and 60 s, with 5 ms to 1 s between them | Eight live devices never dropped each other |
| Three voters and three nodes that only serve devices, one of each on release 0.4. Two losses of the majority, with a restart and a pause of a node in the first | No live member was removed, and no silent one stayed |
| A restore of three nodes, during which the followers were paused and the next leader was stopped | That leader exited after 3.6 s, and the third completed the restore. Senders were muted until then |

By reading, a replay cannot wait for good: each wait ends with its batch's commit or with the engine, and holds no lock that a commit needs. The skipped search for a binding removal changes no result.

**A wrong guess.** A repeated withdrawal of an invite seemed able to eject a user whom a moderator had admitted since. That user cannot knock, and any other way into the room fails the withdrawal's check.

## Changed tests

The tests of the reinstatement and of the guests' rates moved unchanged, or became stricter. The expected failure of the lock has a new trigger, and its old one is a regular test.

The random driver of [the rights campaign](rights-campaign.md) had stopped comparing a silenced user's hand. That is weaker than needed, since such a hand must be absent. The run above expected its absence, in 21 comparisons of hands in all.

## Leads

- A lock keeps no recent leaver of a server of release 0.4 whose clock is over a minute ahead. It used to keep them, and the earlier ones too.
- A hidden member causes a rotation. That was not measured in a large call.
