# Paging of event contents

The [security review](../checking/security-review.md) found that one origin could make a server hold 1.4 GiB for one room. Event
contents and a map of removed memberships were outside the paged arrays, the page cache had no cap, and a load ran
without it.

## Options

| Subject | Option | Result |
| --- | --- | --- |
| Contents | Read them from the store | Not built. A read applies the open batch, and a new event is stored after it is applied |
| | Page them, and decode power levels at each use | Not built. A resolution would decode up to 500 levels for each replayed event |
| | Page them, with levels sorted by name | Chosen. An auth check searches for two names, and a join reads none |
| Removals | Search each removal of the state | Not built. One origin can have tens of thousands of senders |
| | A paged hash table | Not built. Beyond the cap, each of a quota's 16 million prefixes reads a random page |
| | Sorted runs that merge at doubling sizes | Chosen. Writes are sequential, and a replaced removal cancels out. Waiting removals use it too |
| Cap | Evict at any access | Not built. The graph writes through pointers into pages |
| | Evict at each added event, merge step and tick | Chosen. It waits for the page file's writer, whose queue would otherwise hold the same pages |

A start resolves rooms in parallel, and the cache is not safe for concurrent use. Only a room of more than 32 MiB is
therefore resolved under the mutex. That amount was for each origin, and is now for the room.

## Measurements

The heap that a graph retains with idle pages evicted, from one run of the tests in `engine/graph_memory_test.go`:

| 50 events | Before | After |
| --- | --- | --- |
| Largest removals, attached | 88 MiB | 0.5 MiB |
| The same, waiting | 111 MiB | 16 MiB |
| Power levels of 500 users | 6.3 MiB | 0.1 MiB |

Paging gives all of that. The cap alone, set to 4 MiB, cuts the sampled peak of a load of 200 removals from 106 to 9 MiB.

Alternating runs on 10 cores at a load average of 50 to 55, three of each unless noted:

| Benchmark | Before | After |
| --- | --- | --- |
| Restart with a quota of removals | 15.3 to 15.5 s, 1,411 MiB | 7.3 to 13.1 s, 111 MiB |
| Restart with 10,000 rooms of 13 events, eight runs | 0.64 to 1.68 s, median 1.10, 109 MiB | 0.70 to 1.94 s, median 0.90, 119 MiB |
| CPU time of eight such restarts and their setup, five runs | 19.1 to 28.0 s | 18.0 to 27.0 s |
| One of 10,000 joins, no fork | 3.2 to 8.0 µs | 2.8 to 3.3 µs |
| The same with 20 to 30 heads | 12.5 to 13.4 µs | 12.6 to 14.9 µs |
| The same with 5% bans | 17 to 25 µs | 21 to 28 µs |

The noise exceeds the differences for joins and small rooms. Bans were slower in each pair, as they now read levels from
pages. Each room has one more page, and each node 8 more bytes.

## What went wrong

- One version gave a removed user a key only when the removal entered the state. Key indexes then depended on when the
  heads were resolved, which `TestRestoredGraphEqualsTheOriginalAndGrowsAlike` showed.
