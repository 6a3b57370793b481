# Slow machines in the simulation

**Problem.** The simulation's processors were infinitely fast, so no seed could show a queue. Every overload bug of release 0.4 was found on real processes.

**Decision.** A [slow machine](../../../internal/bench/simulation/README.md#slow-machines) is a fault that a seed draws. It sleeps in the event loop, queues the reads of a host, delays fsyncs, and stops the host in turn.
The checker is not told of it. So it has no new excuse. One test has ranges that a server can afford, and [another](#the-review-of-the-narrowed-ranges) exceeds them.

| Option | Outcome |
| --- | --- |
| A fault kind of the scenario format | Not built. The checker would begin an allowance at each pause, which hides what these faults should show. |
| Charge the real CPU time of each step | Not built. A seed's result would depend on the machine. |
| Stop a throttled host's writes too | Built, and removed. The reverse proxy held a mutex during such a write, and virtual time stood still in 1 of 120 seeds. |

## A planted bug

With an unlimited window of requests, and keep-alives that wait behind the joins of their batch, seeds 3 and 13 of the first 16 fail. Seed 3, which CI plays, has 92 wrongful leaves.

## Campaigns

| Ranges | Seeds | Failures | Cause |
| --- | --- | --- | --- |
| Inputs of up to 8 ms, fsyncs of up to 0.4 s, no storm | 1000 to 1119 | 0 | |
| Storms at up to 0.4 s for each join, before the window of requests | 1 to 24 | At least 4 | Joins waited for over 10 s without a retry hint |
| Inputs of up to 25 ms | 3000 to 3089 | 22: late events, keys and rosters, and silent members that stayed listed | Nearly all had a server that needed about 17 ms or more for each input, counting its pauses. The loop gives each lane one task in turn, so the peers' lane then falls behind. That is about 100 times a real input's cost, and I lowered the range |
| Storms at up to 250 ms for each join, on any number of nodes | 4000 to 4099, and about 50 from 5000 on | 6: joins took over 10 s without a retry hint | Each edge could always have 16 joins at the core, so 7 edges had 11 s of work there at 100 ms each. I divided the range by the number of nodes. Seed 4065 also lost three frames between settled members, which I did not trace |

The least window is 4 since then, so the storm's range is halved only above four nodes. Later campaigns played about 1,300 further seeds. The generator changed between them, so their seeds may name other scenarios now.

| Seeds | Played | Failures |
| --- | --- | --- |
| From 6000 | About 214 | 6295 |
| From 7000 | About 570 | 7025, 7661, 7715, 7735, 7761, 7769, 7883 |
| From 9000 | About 35 | 9155 |
| From 10000, with the present ranges | About 486 | 10613 |

| Seeds | Violation | Cause | State |
| --- | --- | --- | --- |
| 7661 | A wrongful leave | [The repeated `Join` of a committed membership was shed](../../bugs/overload/repeated-join-is-shed.md) after a restart | Fixed |
| 7715, 9155, and perhaps 7761 | A device disagreed with its server | Its join was slow, and its [wait for a cut-off peer](../failures/addition-age.md) began only at its attachment | Fixed. All three passed once afterwards |
| 6295 | No roster for 12.4 s after the return of a bare majority | The third case of K96: 3.3 s for the election, 7 s for a mirror at a round trip of 4 s, and 2 s of catch-up, during which that peer's link came up | [Open](../../../test/known-issues/distant-mirror-delays-a-start). Two scripted versions without a slow machine passed, so its test plays the seed |
| 10613 | No roster for 12.4 s after a heal | A slow server that had restarted during a cut, beside one peer at a round trip of 4 s and one that was wiped: 2.7 s for the read quorum, 5.9 s for the distant mirror, 2.2 s of catch-up, and 1.6 s until the stream's first response | Open, with the same test |
| 7735 | `blocked_device_removed` | K75 | Open |
| 7025, 7883 | Late rosters and keys after a start, and in 7025 rejoins after a short outage | By their timelines, the storm's server needed more than the allowance to replay or resume its devices | I narrowed the ranges: that server loses no disk, and is faster if it restarts |
| 7769 | Late events and keys | Pauses raised an input's time to about 16 ms | I narrowed the range, which now includes the pauses |

**A wrong step.** After 7025 and 7883 I first removed every restart of a storm's server. Seed 7661 then showed what that would have hidden.

## The review of the narrowed ranges

A model that had not written the test restored the wider ranges as `BeyondCapacity`: 25 ms for each input besides the pauses, and storms of 250 ms on any number of nodes, with restarts and disk losses.
**The narrowing had hidden wrong answers.** Seed 7769, listed above for late events and keys, also has wrongful expiries and disagreeing rosters.

Of the first 344 seeds (3000 to about 3175, and 4000 to about 4170), 69 failed. None had a ghost, a returned member, a lost event or a broken lockout.

| Violation | Seeds | Cause | State |
| --- | --- | --- | --- |
| `wrongful_leave` | 3111, for 118 devices | [Resumes waited behind Opens](../../bugs/overload/resumes-behind-opens.md) | Fixed, up to a batch of 20 s |
| `wrongful_expiry` by a refusal | 7769 | [Late renewals counted as silence](../../bugs/overload/late-renewals-expire-early.md) | Fixed |
| Other `wrongful_expiry` | 3048, 3111, 3161, 7769 | Mostly at a new stream's first response, which names a late peer's members as absent. The checker counts that as an expiry. In 7769 a TTL also ends on a server that is over 10 s behind | [Open](../../../test/known-issues/slow-loop-falls-behind-its-peers) |
| Rosters, counts or pages disagree | 3029, 3031, 3077, 3088, 3136, 3161, 4025, 4031, 4097, 4141 | In the four that were read, a server was far behind. In 4025 its device had a member that its stream never listed, which is not traced | Open, with the same test |
| Only late events, keys and removals | Most others | The same backlog. In seed 4001 the slowest server ran 738 finalisations, 350 ticks and 568 iterations without work for 344 inputs of peers, so batching could avoid some of it | Open, with the same test |
| A join without a retry hint | 4000 | The least windows of eight nodes. Shedding could avoid it | [Open](../../../test/known-issues/least-windows-delay-a-join) |

`TestOverloadedMachineSchedules` keeps these ranges in CI for every rule but those of lateness. The scheduler of the event loop was not changed, because there was no time to measure that.
Seeds 7025 and 7883 were rerun once: 7883 passed, and 7025 had late rosters and keys.

## Other schedules on the same day

Twelve schedules played 505 runs: seeds 20000 to 20020 of each, and 23 seeds from 21000 of all but the last. They were the slow-machine, addition-age, slow-event-loop, node, slow-takeover, random, multi-disk, coincident, crash-loop, short-pause, snapshot and node-disk schedules.

| Seed | Violation | State |
| --- | --- | --- |
| Coincident 20000 | `rosters_disagree` | [Fixed](../../bugs/memberships/moved-joiner-lacks-cut-off-members.md) |
| Multi-disk 20009 | `join_not_replicated`, before any fault | [Fixed](../../bugs/federation/introduced-request-is-dropped.md) |
| Slow-machine 20007 | `join_not_replicated` for 5.4 s, seen once | A wiped node repeated its join every 2.3 s to a leader with an fsync of 0.7 s, which removed and added it each time. A commit took over 3 s meanwhile. Not traced further |

## After the fixes

Eleven of those schedules played 285 further runs from the seeds 22000 and 23000. Only node seed 23010 failed, with the known `blocked_device_removed`.
`TestOverloadedMachineSchedules` played 56 seeds from 6000. In 6051 rosters disagreed.

**Seed 6037 has a ghost**, in 4 of 7 runs, and in 4 of 6 before these fixes. A server needed 24 ms for each iteration, and applied a peer's leave after 6.1 s. One of its devices added that member 5.9 s after the leave.
It was found too late to trace, and has no expected-failure test, which would have to fail in every run.

## Without ignored rules

The overloaded schedules now apply every rule. The promises let an overloaded server only shed a join with a retry hint, which the checker allows by itself, and give keys no guarantee below one write for each device and second.

Seed 6037's ghost was a page that the SDK had answered from its own roster, which had listed the member throughout. The leave was late, and nothing was added. Seed 6051 had [a real ghost](../../bugs/overload/replaced-link-looks-cut-off.md).

Before [the changes of the event loop](../failures/slow-event-loop.md), 5 of 87 overloaded seeds failed although 13 rules were ignored. Each schedule then played 1,015 seeds from 300000, 310000 and 320000, on nine successive builds.
Of those, 6 slow and 13 overloaded ones failed, and of the last build's 434 and 433, 2 and 6. None had a ghost, an expiry or a wrongful leave, but seeds 3111 and 7769 still have a `wrongful_expiry` in some runs.

| Seeds | Violation | Cause | State |
| --- | --- | --- | --- |
| 300438, 300479, 300516 and 300586 of both | `shed_join_late` | [The driver missed repeated hints](../../bugs/tests/repeated-hints-are-not-seen.md) | Fixed |
| 300823 and 310009 of both | `blocked_device_removed` | K75 | [Open](../../../test/known-issues/blocked-device-loses-its-node) |
| Overloaded 300137, 300479 and 310069; slow 300057, on the earlier build | Muted senders, and unlisted members | Up to 120 resumes at 20 to 230 ms for each input | [Open](../../../test/known-issues/resumes-exceed-a-slow-core) |
| Overloaded 300243, 300295 and 300814 | A join of over 10 s | By their timelines, a storm on six or seven nodes | [Open](../../../test/known-issues/least-windows-delay-a-join) |
| Overloaded 320010 | A join reached a server after 12 s | That server needed 67 ms for each iteration | [Open](../../../test/known-issues/slow-loop-falls-behind-its-peers) |
| Overloaded 320085 | No roster for 10.4 s after a restart of all nodes | The node with an fsync of 0.67 s won the election, and yielded 6 s later without having served | Open. It has no expected-failure test, since only 1 of 8 repetitions failed |

For [K23](../../../test/known-issues/two-snapshots-return-a-leaver) I considered hiding, on every server, an unresumed member whose last renewal precedes a peer's start. After an outage of two servers, that would remove each member whose resume takes over 8 s (P6).
