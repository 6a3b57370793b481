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

## The third run

Seed 30107, at 20a22785, had **47,240 violations**: 45,499 of P5 and 1,741 of P3, nearly all 10 to 15 s after the start. Its machines lacked AVX-512, and one follower lost a third of its CPU time to its host.
It was also the first with prepared rooms at a start and with the [congestion backoff](../failures/congestion-backoff.md). One run cannot separate these differences.

| Phase ends | Seconds | Observed |
| --- | --- | --- |
| The catch-up | 3.8 | 15,674 devices were still absent |
| The leader's edge has its rosters | 5.4 | 0.7 s to finalise and commit, and 1.0 to apply |
| The followers have the batch | 7.1 | 2.6 s after the leader's edge, all within 0.15 s. It had been 0.6 s |
| They have applied it | 8.0 to 9.3 | 0.4 CPU-seconds on one of them, beside the handshakes |
| Half of the resumes; the last | 10.5; 14.4 | The packet budgets had fallen to between 11,000 and 23,000 a second |

The leader's CPU does not explain the transfer. It spent 1.4 CPU-seconds on encoding, copying and sending, and was up to a third idle. But it retransmitted 4% of its segments in two of those seconds.
In the run before, the leader's heavy loss began only after the transfer. We infer that the leader's own snapshots and keys caused a loss that slowed the four streams. Their congestion windows were not recorded.

**Not fixed.** A follower answers nobody until it has all rosters. These designs are untried, the largest expected gain first.

1. Send the rosters during the catch-up, unconfirmed, so that the first batch has only changes. The digests of a failover already omit the rooms that an edge has.
2. Let the leader's edge apply its first batch once the followers' copies are written, after at most 1 s. That delays its own devices and the next commit.
3. Share the encoded rooms among the streams' queues. That saves at most 0.7 CPU-seconds.

**No test.** The simulation slows a whole path between two nodes, not one stream. At 6,000 to 16,000 bytes a second or with a window of 256 bytes, the leaders kept changing, so such a test failed for another reason. With 512 bytes it passed.
Those runs also show that nodes on so thin a path can stay unavailable for over a minute after a restart.

## Not built

- **Rosters that reach the followers before the catch-up ends.** In seed 20108, the first batch and its writes took about 3 s after readiness. That, or serving room by room, stands between this and the target of 5 s.
- **One deadline for a start beside a [distant mirror](../../../test/known-issues/distant-mirror-delays-a-start).** In seed 10613 the mirrors' wait ended 8.6 s after the heal, and the first roster came 2 s after the catch-up. A clamp must thus shorten the wait
  for a mirror that may have a join's only copy. Only a path's round trip can justify that, and a dial's duration also includes a slow host's own delay.
