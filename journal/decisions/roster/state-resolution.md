Superseded in part by [room version 3](../../bugs/upgrades/room-version-3.md), which resolves every new room.

# State resolution in proportion to the fork

## Problem

Every first join adds a control event. With 40 servers the graph has 20 to 30 heads at all times, and
each event needs two resolutions: of its parents and of the new heads. Any old event can be a parent,
so the state after every event must stay available. The goals were a few microseconds per concurrent
join, 200 bytes per member event and 3 KB per small room.

## Representation of a state

The first three were rejected by arithmetic and were not built.

| option | estimate |
| --- | --- |
| A map per event | 15,000 maps of 7,500 entries on average. |
| A persistent trie from key to event | 5 levels of 32 bytes per event. Concurrent joins and bans touch scattered paths, so a merge copies several. |
| A delta against one parent | About 30 entries per merge, and a lookup at an old event walks a chain. |
| **A persistent bitmap of event indexes** | Concurrent events have adjacent indexes, so a fork lies in one or two 256-bit leaves. The conflicted set is an XOR. 96 bytes per event. |

A lookup walks the key's events from the newest until one is in the bitmap. Blocks live in one arena
without pointers. A flag in the reference marks unshared blocks, which are changed in place and
return to a free list, so resolving the heads leaves no garbage.

## Resolution

- A first join under unconflicted power levels and join rules influences no other event, so one such
  join is replayed for all. At 2,048 heads, joins cost 215–234 µs per event, and invites, which
  take the general path, 810–930 µs.
- The auth difference is a walk in descending index order with one bit per state, which stops when all
  queued events are common. Whether a candidate is in the chain of an unconflicted event is decided by
  a scan of the newer events. Reverse edges would avoid that scan at 20 bytes per event.
- More than 64 states are compared in batches that all include the first state.

## Results

`docs/rooms.md` has the table. A concurrent join costs 6.8–11 µs in a room of 10,000, 7.0–9.9 µs in
one of 1,000 and 10–17 µs in one of 100,000. In the profile, merging the tries is 25% of the samples;
most of the rest of `Add` is reading and looking up about 22 parent IDs.

Memory misses both goals: 267–290 bytes per event and 4.1 KB per small room. An event takes 80 bytes
for its node, 96 for blocks, 56 for the key and the user ID, and 17 for two hash tables; the rest is
spare capacity. For 15,000 members that is 1.4 MB above the goal.

## What failed

- **Growing slices by 1/8** instead of using `append`: 290 to 264 bytes per event in the large room,
  but 4.1 to 4.4 KB in the small one, since exact capacities waste the rest of their size class.
  Reverted.
- **Resolving only 64 heads** (rejected on paper): a server that grinds low IDs could hide a ban.
- **Choosing heads fairly by origin** (on paper): an origin can build on an honest head and bury it
  among its own.
- **Choosing the heads that hold the event's auth events**, with those auth events as a fallback. I
  expected this to be sufficient. A longer property run found two graphs, with more than 64 heads,
  in which both sets resolve against an event that all heads permit.
- **Also trying each single parent** fixed the first graph and passed 17,500 more, but not the second,
  where the permission needs several heads. `Prepare` now starts from all heads and removes runs of
  them while the event stays valid. That passes both and 17,500 further graphs. It is a bounded search
  and not a proof, so the remaining case is a retryable error.

## Checks

The reference resolver in the tests uses full maps and the text of the specification. It agreed after
each event on more than 6,000 random graphs of 86 events. Six deliberate defects each made that
comparison fail: no conflicted subgraph, no auth difference, no removal of common ancestors from it,
no mainline, a cited join treated as isolated, and represented joins kept after their representative
lost.

## Open

An event at old parents makes all later events conflicted, and v2.1 then replays them under later
power events: `TestOldForkReplaysJoinsUnderLaterJoinRule` shows a valid join being dropped. Preventing
that needs finality or another algorithm, and so a new room version.

## Cost of an event at version 0.1

Time per added event, without signature verification, as the range of three runs of
`go test -run '^$' -bench . -benchtime 2x -count 3 ./internal/room` on a shared 32-core AMD EPYC:

| workload | per event |
| --- | --- |
| 10,000 joins, no fork | 1.6–3.1 µs |
| 10,000 joins, 20 to 30 heads | 6.8–11 µs |
| 100,000 joins, 20 to 30 heads | 10–17 µs |
| 10,000 events, 20 to 30 heads, 5% bans | 23–25 µs |
| A partition heals: 400 joins and 100 bans on each side, 10,000 members | 220–230 µs |
| A partition heals: 5,000 joins on each side | 43–55 µs |
| 2,048 heads: joins | 215–234 µs |
| 2,048 heads of one server: invites | 67–94 µs |

With every page in memory, a graph of 15,000 members takes 4.3 to 5.8 MB (288 to 389 bytes per event), and one
of 15 events takes 12.3 KB. An event costs about 50 µs of CPU in a small room whose pages are all on disk.

An event that merged a fork of one origin's quota took 0.3 s of CPU, and 2 minutes in the largest graph of 25 servers.
