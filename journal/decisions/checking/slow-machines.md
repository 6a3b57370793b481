# Slow machines in the simulation

**Problem.** The simulation's processors were infinitely fast, so no seed could show a queue. Every overload bug of release 0.4 was found on real processes.

**Decision.** A [slow machine](../../../internal/bench/simulation/README.md#slow-machines) is a fault that a seed draws. It sleeps in the event loop, queues the reads of a host, delays fsyncs, and stops the host in turn.
The checker is not told of it. So it has no new excuse, and the ranges must stay within what a server can afford.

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
| 6295 | No roster for 12.4 s after the return of a bare majority | The third case of K96: 3.3 s for the election, 7 s for a mirror at a round trip of 4 s, and 2 s of catch-up, during which that peer's link came up | Open. Two scripted versions without a slow machine passed, so it has no test of its own |
| 10613 | No roster for 12.4 s after a heal | A slow server that had restarted during a cut, beside one peer at a round trip of 4 s and one that was wiped. Not traced | Open |
| 7735 | `blocked_device_removed` | K75 | Open |
| 7025, 7883 | Late rosters and keys after a start, and in 7025 rejoins after a short outage | By their timelines, the storm's server needed more than the allowance to replay or resume its devices | I narrowed the ranges: that server loses no disk, and is faster if it restarts |
| 7769 | Late events and keys | Pauses raised an input's time to about 16 ms | I narrowed the range, which now includes the pauses |

**A wrong step.** After 7025 and 7883 I first removed every restart of a storm's server. Seed 7661 then showed what that would have hidden.
