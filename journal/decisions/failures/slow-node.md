# One slow node

**Problem.** A node handed over only if it made no progress at all, so [a starved one kept its work](../../bugs/nodes/starved-node-keeps-its-work.md). The opposite mistake is worse: a busy leader's
successor has more to do, and [such failovers have collapsed a server](large-server-without-a-leader.md). The hosts of the large runs also took up to two thirds of any machine's time.

**Invariant.** A node that gets under a fifth of the time that it needs, beside a voter that gets much more, neither leads nor keeps devices. Load alone never causes that.

**Mechanism.** One number for each node, its [availability](../../../internal/node/README.md#a-slow-node), which the reports carry. A wait counts against it only as far as the process used no CPU time meanwhile.
The handover, the readiness check, the health check and the shedding of connections all follow the existing `problem` of a node, which now comes from that number.

**Deleted.** The handover after 6 s of work with progress, by which a busy leader yielded.

**Kept.** A read or a turn of the core that does not return for 3 s sets the availability to zero, and hands over without a comparison. A hung leader must yield even to a node that was slow a moment ago.

## Options

None of the rejected ones was built.

| Option | Outcome |
| --- | --- |
| The delay of the core's queue | Rejected. Any leader under load has more delay than its idle followers. |
| CPU time divided by the capacity | Rejected for the delay of input. One busy thread of 32 would look starved. It applies only if a timer was 100 ms late, as after SIGSTOP. |
| The kernel's pressure files or steal time | Rejected. They show neither SIGSTOP nor a paused container, and exist only on Linux. |
| Add up the lateness of a sleep of 100 ms | Rejected. The sleep hides a part of each pause, and locks onto a quota's period of 100 ms. By calculation, a node that runs for 100 ms in every 300 would measure 12%. A fixed grid of 123.6 ms measures 37%. |
| A threshold without a comparison | Rejected. Equally slow nodes cross it at different times, and the first would yield. |
| Compare only measurements | Rejected. An idle follower never meets its CPU quota, nor its competitors on the same cores. So a node states at most its quota, and recovers slowly after it was slow. |
| Close the devices of a node with a slow fsync | Rejected. Its edge uses no fsync. |

## What remains

- A leader with 20 to 33% of its machine stays, even if its load needs more.
- If three voters are each slow only under the leader's load, for a cause other than a quota, the leadership passes twice, and again after about a minute.
- A slow node sheds its devices whatever the load of the others.

**Tests.** `internal/server/availability_test.go`, and `internal/bench/simulation/nodes_slowness_test.go`.

## Runs

One run each on real processes, with 1,500 devices and 10 joins a second. The three voters shared two cores.

| Fault | Result |
| --- | --- |
| A follower runs for 10 ms in every 710 | The slowest join took 1.9 s. It had taken 34 s |
| The leader runs for 8 ms in every 200 | Another node led within 7 s, and had its devices 3 s later. The slowest join took 2.5 s, with no violation |

With 3,000 devices and 100 joins a second, a follower, a node that only serves devices and the leader each ran for 20 ms in every 500, in turn. The slowest join took 3.3 s, with no violation.
With 3,300 devices, 30 joins a second and an fsync of 1.5 s on a follower, no device was moved or disconnected. A leader that ran for 35 ms in every 100 kept its term, and so did one whose voters all ran for a tenth of the time.
The latter server shed joins for up to 16 s.

In a run of `city-short` on separate machines, in which over 40,000 joins were shed, no node reported itself slow.
