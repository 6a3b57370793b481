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
