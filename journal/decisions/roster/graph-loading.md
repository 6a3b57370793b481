# Loading a long fork in linear time

## Problem

The [security review](../checking/security-review.md) left open that a long fork makes a room slow to load. A load
delays a restart, or holds the engine's mutex. There were two quadratic costs.

| 10,000 invites | Before | After |
| --- | --- | --- |
| In two branches | 14.6 s of CPU | 60 to 91 ms |
| In one chain, each also naming an old event | 61 s | 198 ms |

The figures are from `BenchmarkLoadFork` in `internal/engine`. All but the first are wall time on a machine
with a load average above 100, so they show only the order of magnitude.

## Resolving the heads

Each added event resolved the heads again, although nobody reads the state during a load. `Graph.Load`
resolves them once. That fixes the first row, which is what a partition leaves.

## Resolving each event's parents

I expected that to be all. But an event that merges a long fork needs its own resolution to be
authorised, and a server in the room can send any number of them.

| Option | Result |
| --- | --- |
| Ignore a parent that is an ancestor of another | On paper: it changes the result of state resolution, so it needs a new room version. |
| Store each expensive result as its difference from one parent | On paper: a merge of two long branches is far from both, so the disk would grow quadratically. |
| Store only the verdict, and resolve on demand | On paper: the heads need every ancestor's state, so the cost only moves. |
| **Store the outcomes of all events, with their shared tries** | Linear in the graph's own size. |

The graph counts the work of resolving parents. The engine stores a snapshot once that work exceeds 128
replays for each event of the graph, so a load repeats at most that much, and snapshots cost a small share of the
work that causes them. Work is counted and not timed, so the rule holds on virtual time and on a
starved machine. A room with 30 heads and 5% bans stays below the threshold.

Authorising such an event when it arrives still costs time in proportion to the fork. The sending
peer's quota pays for it.
