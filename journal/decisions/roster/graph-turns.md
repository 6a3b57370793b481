# Turns for origins, rooms and loads

The [security review](../checking/security-review.md#still-open) left three defects of availability. One server's slow events delayed
every other server's events in the room, its rooms delayed the loads of others, and a snapshot held the engine's mutex.
Each was reproduced in `internal/engine` on virtual time. The split by two colluders is [inherent](large-graphs.md#two-colluders).

## Options

| Subject | Option | Result |
| --- | --- | --- |
| Origins | One event of each in turn | Not built. 80 joins would wait for 80 slow events |
| | A turn of 512 units, counting the steps of resolutions | Chosen, but not enough: the next two rows each have a test that fails without them |
| | Attach an event's ancestors in its origin's turn | Chosen. Otherwise a server puts one cheap parent behind its slow events |
| | Resolve the heads once in a round | Chosen. An unmerged fork makes every honest join as slow as the worst event |
| Rooms | End a task after each round, and rely on the random order of ticks | Not built. A message can take the task before the tick |
| | A queue for each size class | Chosen |
| A ban's proof | Ask the server that delivered the ban | Not built. A malicious one can deliver it first |
| | Ask every server in turn while the graph is behind | Chosen. It needs no new message. Bans that the answering server rejected stay out of its proofs |
| Loads | More size classes | Not built. Rooms of one class would still wait for whole loads |
| | Least attained time first | Not built. New loads could starve a long honest one |
| | Plain rotation | A load of 10 s took 430 s beside one with steps of 20 s |
| | Fair queueing | Chosen: 30 s. A suspended load evicts its pages and reads the live entries last, so only resolutions and snapshots need a budget |
| Waiting events in a load | Stop attaching at a budget | Not built. Without a snapshot, the room could serve an older state than before the crash |
| | Record them in the store | Chosen. Only events that outlast a tick cost a row |
| Snapshot | In a task | Not built. It would block the room's events, and one write of 64 MiB would still hold the mutex |
| | A cursor, and rows of 512 KiB | Chosen. Outcomes and frozen blocks never change, so the graph need not stop |
| A slow join | Double an index table one page for each insertion | Chosen |

## Measurements

On 6 cores of a shared machine, at the lowest priority. Each range is of alternating runs. Other work doubled or tripled all times in some periods.

| Measure | Runs, load average | Before | After |
| --- | --- | --- | --- |
| Attach 2,000 joins of 25 servers in order | 5, 30 | 58 to 62 ms | 58 to 64 ms |
| The same by origin, as an entrant gets them | 5, 30 | 73 to 88 ms | 71 to 84 ms |
| Load those | 5, 22 | 65 to 75 ms | 63 to 71 ms |
| Load 20,000 | 5, 22 | 0.68 to 0.88 s | 0.71 to 0.87 s |
| 10,000 joins with 22 heads, in `internal/room` | 5, 25 | 124 to 198 ms | 152 to 174 ms |
| Restart with 10,000 small rooms | 6, 120 | 1.3 to 6.4 s, 121.6 MiB | 1.2 to 7.7 s, 122.1 MiB |
| Longest hold for a snapshot of 250,000 members, with its write | 6, 26 to 157 | 221 to 1,078 ms | 13 to 38 ms |
| A small load behind three slow ones, on virtual time | | 173 s | At most 1.5 s |

A second series of the first four rows, at a load average of 160, varied by a factor of up to 4 within one version and shows nothing.
The command is `go test -run '^$' -bench 'AttachJoins|LoadJoins|Restart|Snapshot' ./internal/engine`.

## What went wrong

- An entrant and a restored server first served any attached part of the history, and so [admitted excluded users](../checking/promise-audit.md#ninth-review-turns-loads-and-the-grace-period).
- Loads first became 20 to 40% slower: they decoded every event twice, and a ready event entered 25 queues. Caching the
  scan's pages and stopping at an event's first missing parent took that back.
- The review's rows missed four other waits for the same slow events: a room entry, a restart of the room, a small room's load
  under the mutex or before the start, and a mirror replay. The last two delayed the whole server.
- The simulation has no room that is large enough for these paths. 400 seeds also ran on a build with thresholds near zero and random
  suspensions. Only `RandomSchedules` seed 732090 failed, as it does without these changes: an isolated server loses a leave in a rollback.
