# Signing and reading beside the event loop

One goroutine decides every join, so its time for a join bounds a server's rate. The target is 12,000 joins a second on open connections, or 83 µs each.
Release 0.3 reached 3,900, and no benchmark showed that its fixes had cost a quarter of that.

[A later pass](rejoin-rate.md) covers rejoins, and load that is offered at once.

`BenchmarkJoinRate` in `test/` now times 14,000 joins on open TLS connections of a real server. `BenchmarkFirstJoins` in `internal/core` reports the loop's CPU time alone.

## What each change gained

| Change | Loop, µs for a join | Joins a second, five server cores |
| --- | --- | --- |
| Before | 153 | 4,600 |
| Call events are signed on other goroutines, and an edge's next joins are read while the loop handles its earlier ones | 107 | 6,400 |
| The same with three mirrors; with three nodes too | | 6,400; 4,500 |
| Attendees write no member event, and a room without peers encodes no push | 107 on a saturated machine; about 70 by the earlier profile without member events | Not measured alone |

These are single runs on a shared machine. The first two changes were measured together: only the signing affects the loop's time, and only the reads the time between its tasks.

On a separate machine of 32 cores, in turns, the rate went from 2,668, 3,358 and 2,380 to 4,586, 3,554 and 4,831 with all changes: **1.7 times, where the target needs about 3.**
That machine's cores waited for their host for 60 to 430 s in each run, so its rates are low. On 32 cores with a load average of 10, also in turns, the rate went from 5,002, 4,465 and 4,996 to 7,155, 6,744 and 7,798:
**1.45 times, and 60% of the target.** The floor of this design is the loop's 70 to 90 µs, or 11,000 to 14,000 a second.

## The second pass

With counters in the real server, the loop was busy for 80 to 90% of a burst, with about 200 joins in each edge batch and 50 in each commit. So the loop is the limit, and neither the hand-offs nor the commit.
All runs below had six server cores on a machine with a load average of 30 to 170, which slowed equal runs by up to 40%. Each cell lists alternating runs.

| Change | Loop, µs for a join | Other effect |
| --- | --- | --- |
| The next read, write or sync inserts a batch's rows (`store.DeferApply`), and decisions are encoded once for the mirror record | 115, 105, 92, then 83, 79, 65 | The insertion was 19% of the loop's profile, and the decisions 3% |
| A part's joins are read in key order with one iterator | | The prefetch fell from 12% to 6% of the server's CPU time |
| No message for an absent row, reused buffers for the mirror record, and no decoding of an own call event | 74, 73, 76, then 64, 71, 74 | The loop allocates 9.9 KB for a join, and did 15.2 |

| Build | Joins a second |
| --- | --- |
| Before stages, guests and names | 5,436, 5,830, 5,847 |
| With them; the loop allocates 10% more | 5,369, 5,673, 5,045 |
| With this pass too | **7,044, 6,945, 8,217** |

That is 1.38 times, and **12,000 was not reached**: the best run, under less load, had 8,986. The loop's 65 µs allow 15,000 a second, but the whole server also needs about 0.4 ms of CPU time for a join,
a quarter of it in writes to devices, so 12,000 needs five free cores.

I had planned to change fifteen readers before the insertion could leave the loop. None changed: the store finishes the deferred batch before any other operation, so the deferral cannot be observed.
`RowCache` alone skips that wait, since it pins the rows of each unapplied batch.

| Tried and dropped | Result |
| --- | --- |
| Parts that double from 2 joins, so that the loop waits less for a batch's first reads | The loop was as busy as before: batches are large |
| Huge pages for the heap, by `madvise` | 73, 72, 63 µs against 83, 79, 65. It needs a goroutine that follows the heap's mappings, and its resident memory was not measured |

## Signing

An event's ID does not cover its signature. The loop therefore stores and queues a call event with 64 zero bytes, and `event.Signer` computes the signatures in groups of four. The batch copies them in before it is applied, and
fails if one is missing. The loop signs a smaller remainder itself, so a single join wakes no goroutine.

A join of a room is signed in the same way, unless its attachment needs a job. Other control events are still signed on the loop: the graph serves them from memory at any time, and a reader would have to know of the pending signature.

## What remains on the loop

| Work | Share | Why it is still there |
| --- | --- | --- |
| Loading an idle room | 120 to 400 µs for each | A load in the background costs two wake-ups, which a single join would notice. Not built |
| A peer's entry looks up its tombstone in a room that was loaded from the store | Not measured | |

The rest of the profile is flat, and mostly cache misses.

## A wrong guess: the block cache

I expected the block cache of 2 MiB to slow the reads of a large store. A throwaway test wrote the rows of a million stays at 38,000 a second. A join's reads took 0.25 to 1.06 ms with 2 MiB, and 0.24 to 1.04 ms with 24 MiB.
The cost was the number of levels to search, up to 67, since one compaction at a time falls behind at that rate. Concurrent compactions would need another rule for a purge's disk space.

On 32 idle cores, with the generator beside it, the code with all these changes took 11,365, 10,409 and 11,760 joins a second. The earlier build did not run beside it there.

## The third pass

Four changes were measured together. The loop no longer signs the join of a room (8% of its profile), hashes the keys that the prefetch has hashed (3%) or releases pinned rows (2%).
And `Signer.Finish` computes the signatures that no goroutine has begun, so that a loop with a raised priority does not wait for threads without one.

| Measurement, in turns | Before | After |
| --- | --- | --- |
| `BenchmarkFirstJoins` on six busy cores, µs of the loop | 78, 77, 80 | **68, 68, 70** |
| The same on 32 idle AMD EPYC cores | 69, 68, 81 | 67, **109, 97**; the last two waited for their host for 17 and 8 s |
| `BenchmarkJoinRate` there, joins a second, with the release's other changes | 8,353, 8,409, 8,806 | 8,298, 8,749, 9,646 |

**The target of 12,000 is missed, and the gain on 32 cores is within the noise.** That machine gave the unchanged code 8,400, where another had given it 11,400.
Its profile shows why the signing gained less there: a commit follows every few joins, before an idle core has woken for the last group, so `Finish` takes 10% of the loop where it took 2 to 3%.
The mirror record is encoded on the loop and needs the signatures. Moving both to the commit's goroutine would save that tenth. Allocation is another fifth, and the rest is flat.
