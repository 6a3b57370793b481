Superseded in part by [the event loop](event-loop.md), which has replaced the mutex.

# One mutex and a batch of effects

## The problem

Nothing may be shown or sent before its fsync, a renewal must follow the events that it covers in every
room, and keep-alives must not wait for the disk.

## Options

| Option | Outcome |
| --- | --- |
| A goroutine per room | A renewal spans rooms, so each one would need a barrier across 7,000 goroutines. |
| One loop that blocks in fsync | Simple, but keep-alives would queue behind a slow disk, or need a second copy of the confirmations. |
| Change memory only after the fsync | Each operation would have to see the pending changes of the others. |
| **Change memory at once, hold back the effects** | Chosen. The cost is that memory is ahead of the disk when a write fails. |

A failed write is therefore handled as a crash: the engine is discarded and a new incarnation recovers
from the disk. That needs no undo logic, and the path is the one that every restart tests.

A keep-alive skips the pipeline when its room has no unreleased change, which is nearly always: it takes
the mutex, extends the lease and queues its reply.

Leases are one heap ordered by a deadline that keep-alives do not update. A lease is re-sorted when it
reaches the top, once in five keep-alives.
