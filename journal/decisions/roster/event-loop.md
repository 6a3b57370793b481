# An event loop and pure state machines

## Problem

The engine had 9,000 lines and one type with 258 methods. A join's state was whichever container held it. One mutex guarded all of it, behind two gates
and [queues that shared a hold](../failures/lock-convoys.md).

## Decision

The rules moved into `core/call`, `core/replication` and `core/recovery`, which do no I/O and return effects. Their tests are transcripts. A join has one
`state` field, with one writer. An event loop with six queues replaced the mutex, the gates and the shared holds.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Inputs | A method for each, after `SetTime` | One `Step` with a sum type, as in `core/recovery`. `call` and `replication` have dozens of inputs, and some have results |
| Reads of the store and the graph | Read-only interfaces | An effect and a later input for each read. A join would need a state for each |
| Queues | Buffered channels, and one channel for each task's end | Unbuffered ones, which wake each submitter twice |
| A panic in a turn | It continues in the submitter, as under the mutex | Ending the process, which would let one API request stop a server |

## Measurement

The mutex and the loop ran side by side on a shared 32-core machine with a load average of 60 to 150, so only the pairs compare. Each is `join-storm` with fewer devices.

| Devices, servers | Join p50, mutex and loop | Join p99 | Servers' cores |
| --- | --- | --- | --- |
| 1,000, 25 | 186 and 209 ms | 2.7 and 1.9 s | 2.30 and 2.30 |
| | 561 and 494 ms | 8.7 and 10.1 s | 2.13 and 2.14 |
| | 123 and 120 ms | 522 and 490 ms | 2.33 and 2.43 |
| 500, 12 | 81 and 84 ms | 430 and 426 ms | 0.94 and 0.95 |
| | 334 and 266 ms | 6.7 and 5.3 s | 0.80 and 0.81 |
| | 78 and 75 ms | 459 and 602 ms | 0.86 and 0.88 |
| | 219 and 197 ms | 1.9 and 1.5 s | 0.85 and 0.86 |

Latency is the same within that noise, and the loop takes 0 to 4% more CPU time. It was chosen for having one place that decides what runs next.
