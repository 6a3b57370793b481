# Memory, stalls and splits of a huge graph

The [security review](../checking/security-review.md) left open that colluding servers could exceed a machine's memory, stall the
engine for 7 to 13 s with each quota that a room loads, and split a room for good.

## Options

| Subject | Option | Result |
| --- | --- | --- |
| Waiting events | Fetch ancestors oldest first | Not built. Only a child proves that an event is awaited, and the sender does not know which ancestors are missing |
| | Index them in the store | Not built. It needs a new format, and each read applies the open batch |
| | Index them in paged arrays | Chosen. Only missing parents stay in a map, and an awaited chain has one |
| Page tables | Groups of 32 entries that are evicted with their last page | Chosen. A group owns an extent of the file, so releasing it reads nothing |
| Resolutions | Keep their temporary arrays on disk | Not built. One hard limit for the room, in place of one for each origin, makes them fit |
| Loads | In slices under the mutex | Not built. A quarter of each tick would turn 13 s into 52 s, beyond the entries' TTL |
| | On a goroutine with its own page cache | Chosen |
| Messages during a load | Block the peer's lane | Not built. It would delay that peer's renewals for all rooms |
| | Keep the last summary | Not built. Without the pushes behind it, a renewal would cover a missed leave |
| | Drop them, and compare afterwards | Chosen. At first the room was served before the answers, which [broke P4](../checking/security-review.md#eighth-round) |
| One slow event | Resolve it on a goroutine | Not built. Leases and rosters read the graph, and a read changes its pages |
| | A coroutine under the mutex | Chosen. The graph stays readable between its steps |
| The split | Turn the hard limit into a rate | Not built. Resolutions would have no bound on memory |
| | Charge each event to the chain of origins that built on it | Not built. It would take more than two colluders to split a room, but the number of chains is factorial, so a total limit remains |
| | No limit for revoked origins | Not built. A third colluder could go on signing with a revoked key |
| | One more hard limit for revoked origins in each run | Chosen. Once all colluders are revoked, the events are a finite set |

## Why a split cannot be excluded

Assume that (1) an event attaches only after its ancestors, (2) a server attaches and builds on up to a quota of events of
any origin, and (3) an event of an honest server attaches on every honest server. The last is the absence of splits.

Let `T(j)` be the size of a history that `2j + 1` colluders can make any honest server attach and build on, and of which
they can sign any number of disjoint versions. By (2), `T(0)` is a quota.

Take two further servers `p` and `q`, cut off from each other, and give each another version. If they are honest, each
writes an event on top of its version, and by (1) and (3) a third server must store both versions. That server sees the same
messages if `p` and `q` collude, and then they can sign any number of such pairs. So `T(j + 1) ≥ 2 × T(j)`.

21 colluders therefore force 1,024 quotas, or 128 GiB, on every honest server, and 39 force 64 TiB. A smaller limit breaks
(3) for some number of them. Giving up (1) means accepting a state without its events, which lets a server forge one.

### Two colluders

Suppose that (3) holds whenever at most two of a room's `w` servers collude, and let those be `m` and `n`. Cut the honest servers
off from each other. `m` gives each of them a quota of its own. `n` gives each 7/8 of a quota, which an honest server may write,
on top of a second quota of `m`. An honest `n` could have sent the same, so by (3) the server attaches all of it, and it builds on what
it has attached. After the heal, every honest server must attach `2.875 × (w − 2)` quotas.

That is 66 quotas for 25 servers. The limit that keeps a resolution in memory is `2w − 1`, or 49, and is exceeded from `w = 6` on. So
within it, no rule that keeps (1) and (2) prevents a split by two colluders. A higher limit only raises their number, by two for each doubling.

The present rule is easier to split than this bound requires: `n` alone can use up the shared limit on one server. Two ways to narrow that were rejected.

| Option | Why not |
| --- | --- |
| An account of size `B` for each origin that waits | `n` makes an honest server take `B` and a quota. What that server builds on then exceeds its own account on the others |
| An account for each chain of origins | The honest server must show the chain, but `n` can keep its own event from being attached or accepted. Events would have to name rejected parents, and ancestors could not attach before their children are complete. The total would still exceed the limit |

The first was built. Beyond the hard limit, it charged an awaited event to an unsuspended origin that waits for it, and `TestTwoColludersCannotSplitARoom` passed. The colluders then gave server `a` a chain
of `B` and a quota in place of 10 events. With `B` at 1, 3 and 8 quotas, server `b` still lacked the join 120 s after the heal, and stored 6, 10 and 20 quotas of `m` instead of 4. Two tests of the hard limit failed as well.

## Measurements

On 6 cores of a shared machine, at a load average of 30 to 65. One run each unless noted.

| Measure | Before | After |
| --- | --- | --- |
| Heap of 40,000 waiting joins, with idle pages evicted | 320 to 1,290 bytes each | 38 KiB. Without paging the index, 4.5 MiB |
| Heap of 100,000 evicted pages | 2.8 MB if groups stay in memory | Under 113 KB |
| Restart with a quota of removals | 13.5 s under the mutex, 111 MiB | 7.6 s, 32 MiB. No wait for the mutex reached 1 ms |
| An event at the oldest parents of 131,072 bans | In one hold | 0.31 s, at most 4 ms between yields, 51 MiB |
| The same with 6.5 million bans | In one hold | 116 s, at most 569 ms between yields, 844 MiB |
| Restart with 10,000 small rooms, three alternating runs | 0.77 to 0.81 s | 0.76 to 0.77 s |
| Their heap | 119.3 MiB | 119.6 MiB |
| One of 10,000 joins, no fork: least, median and greatest of 24 alternating runs | 2.3, 2.6 and 4.1 µs | 1.7, 2.8 and 3.3 µs |
| The same with 20 to 30 heads | 9.2, 13.5 and 15.6 µs | 9.6, 14.7 and 18.3 µs |

The medians of joins are 9% higher, and were 6 to 17% higher in 40 further pairs at a load average near 90, whose least times
differed by at most 5%. Profiled side by side, 600,000 joins with 20 to 30 heads took 7.45 s of CPU before and 7.57 s after.
Counting steps accounts for most of that difference.

The restarts are `BenchmarkRestart` in `internal/engine`.
The forks are `go test -run '^$' -bench LongFork -benchtime 1x ./internal/room -fork-length 6500000`.

## What went wrong

- Small rooms first grew by 250 bytes. Replacing the map of quota counts by a slice took back 220.
- A rebuild cached no waiting ban, because the previous graph still held its origin's budget.
- The simulation has no room that is large enough for the new paths. It was also run on a build that loads every room in the
  background and suspends events at random. That showed a wrongful leave: a wiped server got a lost call entry back while
  the user's join of the room was still suspended. `TestRecoveredEntryWaitsForItsJoinToBeAttached` covers it.
- Suspending resolutions let any number of them hold memory at once, where the mutex had allowed one. They are now counted.
