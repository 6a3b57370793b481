# Memory that does not grow with history

## Problem

In `soak`, resident memory grew by 23 to 32% from minute 5 to minute 59. There were two causes.

- Each replacement device is a new user, whose join stayed in the graph of a loaded room: about 280 bytes.
- Without cgo, Pebble's memtables and block cache are on the Go heap, where `GOGC=50` makes each byte cost
  1.5. They could take 32 MiB, and the block cache filled only as the history grew.

## The graph

| Option | Result |
| --- | --- |
| Drop a quiet room's graph, and rebuild it on use | On paper: each join would decode the room's whole history under the mutex, and the hearing is never quiet. |
| Forget old joins that influence nothing | On paper: a ban of an old user, or an event at old parents, needs a rebuild. Resolution would have two forms. |
| Compress the nodes | On paper: an event ID and a user ID alone are 60 bytes. |
| Map a file | On paper: mapped pages are resident too, and the simulation's disk cannot be mapped. |
| Pages as rows in Pebble | On paper: derived data would pass through the log, compactions and backups. |
| **Pages in a scratch file** | Built. The arrays had no pointers already, so the algorithms are unchanged. |

- Eviction is by idle time and not by size, so the large working set of a healing partition cannot thrash.
- A page's checksum detects both a change and a bad read, so no access has to declare a write.
- The hash tables now store 32 bits of each hash. Without them, a probe or a doubling would read the pages
  of unrelated events.
- The first idle time was 5 s. The quiet-call test expects no disk write from 5 s after the last join,
  and the one eviction would have come later than that. It is now 2 s.

| Figure | Resident | Paged |
| --- | --- | --- |
| Live heap of the engine for each departed user, 1 room | 262 bytes | 9 bytes |
| The same, 50 rooms | 194 bytes | 6 bytes |
| CPU for a join when every page was evicted | | 51 µs, half of it under the mutex |
| CPU of the room benchmarks with no eviction: joins, 5% bans, a partition | 1.50, 2.83, 1.30 s | 1.55, 2.94, 1.60 s |
| A graph of 15 events while it is in use | 4.4 KB | 9.8 KB |

The heap test also found that `clear` kept the capacity of the map of room counts: 43 bytes for each user
of the largest burst.

## Pebble

A throwaway test wrote the rows of 200,000 stays in 2,000 rooms, with their reads. Each setting ran once.

| Memtable, total, in MiB | L0 threshold | CPU for each stay | Of that, in the caller | Block cache at the end |
| --- | --- | --- | --- | --- |
| 8, 32 (before) | 4 | 120 µs | 48 µs | 11 MiB, and growing |
| 4, 16 | 4 | 142 µs | 53 µs | 8 MiB |
| 4, 12 | 4 | 152 µs | 57 µs | 4 MiB |
| 4, 12 | 8 | 139 µs | 53 µs | 4 MiB |
| 4, 10 | 4 | 155 µs | 58 µs | 2 MiB |
| 2, 8 | 4 | 171 µs | 65 µs | 4 MiB |
| 2, 6 | 8 | 193 µs | 74 µs | 2 MiB |

The choice is 4 and 10 with a threshold of 8. Memtables start at 256 KiB and double, so memory still rises
during a process's first 12 MB of writes. Allocating them early would only have hidden that.

## Everything else

An hour of `soak` with 3 servers and about 420 devices ran in the simulation. The live heap of the three servers,
without Pebble and their in-memory disks, was 3.3, 3.6, 3.6 and 3.4 MB at minutes 5, 20, 40 and 59.

## What failed

- The first baseline was built with cgo, so its heap profile showed nothing of Pebble.
- Runs of real processes on a machine that other work saturated gave no figure for minute 5. In the
  last pair, with 4 servers, 1,300 devices and ten times the churn, both builds were starved for 150 s and
  broke promises. They ended at 97, 81, 81 and 75 MiB before, and at 85, 70, 66 and 61 MiB after. Paging was
  0.9% of the servers' CPU in the final profile. While starved, the busiest server peaked higher after the change in
  three pairs of three, here at 181 against 135 MiB. Its one heap profile had TLS handshakes and memtables
  on top, and no pages; the cause of the difference is not known.
