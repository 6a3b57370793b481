# Summary rosters

## Problem

Every listener received every join and leave, so a call's cost grew with the square of its size. A listener needs only those whom it can hear.

## Choices

| Question | Chosen | Alternative |
| --- | --- | --- |
| How does the edge skip summary listeners? | The summary has its own change log, and a round visits only the outboxes that are due. | Filtering one log still visits each outbox for each change. |
| How does the count travel? | With any other write, at the latest the answer to a keep-alive. | One write a second is 20,000 writes a second. |
| Who expands the view? | The edge: the write that first shows a device as a sender is a whole snapshot. | The SDK asks first. That adds a round trip, and a state in which a sender lacks the members that it must lock out. |
| Does a view shrink again? | No. A former speaker is likely to speak again, and there are few. | Shrinking repeats a snapshot of 1.5 MB and 20,000 key agreements for each turn. |
| When does a former sender leave the summary? | After 20 s, with `OUT_OF_VIEW`, which erases its keys. | At once: its last frames are lost. |
| A digest of the whole roster | None. The sender code covers those who can be heard. | A listener could not check the digest. |
| Who witnesses a departure? | 64 to 128 summary listeners, and all others. | All listeners, as I first built it: each leave again cost bytes for each listener of its server. |

A lobby is a [poll](../interfaces/lobby.md) without a subscription, so it needs no view.

## Results

`BenchmarkListenerChange`, a join and a leave, one core, three runs:

| Listeners | Whole rosters | Summaries |
| --- | --- | --- |
| 200 | 6.6 µs | 3.3 to 3.8 µs |
| 2,000 | 25 to 30 µs | The same |
| 20,000 | 334 to 373 µs | The same |

`address` on 30 machines at e7dec40d, one run without a violation: join p99 1,057 ms, 1.1 KB/s for a listener and 69.8 KB/s for a sender.
The first and the last miss their targets of 1 s and 35 KB/s. That run predates the next section's change.

## Vanished devices dissolved every bucket

In a large call some device of each origin has always just vanished. The origin's deferred report waited 9 s for it and missed the next rotation,
which found the enrolments unconfirmed and dissolved all buckets of that origin. The report now waits at most 6 s in such a call.

| 4,000 devices, single runs | A sender's traffic |
| --- | --- |
| No device vanishes | 8.6 KB/s |
| Devices vanish, a wait of 9 s | 16.8 KB/s |
| Devices vanish, a wait of 6 s | 9.4 and 9.1 KB/s |

The cost is that a sender can switch before a device that needs over 6 s for its key has it. It never switches before 4.75 s for that reason.

## What failed

No run of all 20,000 devices on one machine gave a figure: on 11 cores the generator lagged by 6 s. The checker took half a core. The attempts
found three faults of the benchmark: one worker ran out of file descriptors at 19,500 devices, a process reserved 60 GB of heap, and the checker had a race.
