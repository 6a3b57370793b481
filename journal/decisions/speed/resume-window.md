# Resumes get a window from their cost

## Problem

These are the phases of the [restart with 2,515 violations](../../bugs/overload/cheap-resumes-wait-at-their-edges.md), and of the run before it, in seconds from the process's start.

| Phase ends | Seed 20111 | Seed 20108 | Limited by |
| --- | --- | --- | --- |
| The election | 0.5 | 0.3 | |
| The load of 9,700 rooms, and the mirrors' answers | 2.9 | 2.1 | 3.8 CPU-seconds of reads, beside the leader's own handshakes |
| The catch-up | 5.0 | 4.5 | The event loop. Only seed 20108 waited for the peer that was cut off |
| Absent by then | 27,693 | 71 | The request window |
| Half of the rosters; 99% | 9; 12.5 | About 7; 9 | The first batch, then the window and the rotations |

**Wrong guess.** We had blamed the wait for the peer that was cut off. The leader was the same node as before the restart, so it continued that peer's stored silence, and did not wait.

## Design

**Invariant.** An edge may always have 200 ms of the event loop's measured time for resumes at the core, and all edges 1 s.

The core averages the iterations of its last 128 to 256 resumes, and states the count in each batch. A resume needs capacity in either window. One that only the new window admits takes no slot from a leave.

| Rejected, by reasoning | Why |
| --- | --- |
| No window for resumes | On a starved core a leave would wait behind all of them |
| No window until the first batch | The latency window would then be at its floor of 4 for the late resumes, and grow slowly among the rotations |
| Size every class by its measured cost | The limits on commits and the priority of late peers work by delaying acknowledgements, and need the latency |
| The same window for resumes of expired memberships | Each begins a rejoin, which would only be shed sooner |
| One deadline for all waits of a start | No wait timed out in the failed run, so a clamp would have changed nothing |

A model reviewer objected that 25 edges would put 5 s at the core, hence the limit on the sum. It also noted that the average is stale when a core turns slow. The first resumes then all pass; their keep-alives still name their memberships.

## The first batch

The queue of a link between nodes was one buffer, so the heartbeat after the first batch copied that batch again. That was 0.4 of the 1.0 CPU-seconds for which the leader held those links' locks. A large message now keeps its own buffer.
Each start now logs the end of its load and of its catch-up with the event loop's time by lane, and each node logs the transfer and application of its first batch.

## The next run

Seed 30105 had the new window. 81 devices were absent at readiness, 91% had their rosters within 8 s, and the last after 13.2 s. It had 161 violations, on few devices.

| Phase ends | Seconds | Limited by |
| --- | --- | --- |
| The election; the load | 0.4; 2.1 | The event loop was busy for 1.2 of the load's 1.65 s |
| The catch-up | 4.4 | Its timeout for the peer that was cut off, since another node led. The loop was busy for 1.8 of the 2.3 s since the load |
| The leader's edge has its rosters | 5.9 | 0.9 s to finalise and commit, and 0.5 to apply |
| Three followers have theirs | 7.0 | 1.5 s until they have the batch, and 1.1 to apply it |
| The fourth | 9.9 | Its host took half of its CPU time |

## The load

From the election to the first batch, a start is mostly one chain on the event loop. The goroutines that read the rooms now also [prepare](../failures/prepared-rooms.md) them, as a follower does.
These are CPU-seconds of 25 starts of 600 shared rooms with six members each, in one process, twice in turn.

| | Before | After |
| --- | --- | --- |
| The event loop: adoption | 0.42, 0.50 | 0.29, 0.25 |
| The event loop: finalisations | 1.36, 1.63 | 1.00, 1.05 |
| The readers | 2.00, 2.07 | 2.31, 2.41 |

## Not built

- **Rosters that reach the followers before the catch-up ends.** In the run without a violation, the first batch and its writes took about 3 s after readiness. That, or serving room by room, stands between this and the target of 5 s.
- **One deadline for a start beside a [distant mirror](../../../test/known-issues/distant-mirror-delays-a-start).** In seed 10613 the mirrors' wait ended 8.6 s after the heal, and the first roster came 2 s after the catch-up. A clamp must thus shorten the wait
  for a mirror that may have a join's only copy. Only a path's round trip can justify that, and a dial's duration also includes a slow host's own delay.
