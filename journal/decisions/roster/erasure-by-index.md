# Erasure and export by an index

**Problem.** An erasure scanned every call event twice, and then compacted every table. An export scanned them once, and a member's history read the whole room.

**Invariant.** Each stored event has a row under each user that it concerns, written and deleted in the event's batch. Each batch that deletes personal data records the key ranges that the next purge must compact.

`BenchmarkErasure`, a user with 5 of 1,000,000 membership records, on three cores of a busy machine. Each figure is one process with three erasures, and the processes ran one after the other.

| | Export | Erasure, with that export |
| --- | --- | --- |
| Scans, and a purge of all tables | 10.8, 8.5, 10.0 s | 27.3, 23.6, 23.4 s |
| The index, ranges and signals | 2, 0.9, 1.1 ms | 4.3, 3.7, 3.6 s |
| The same, with the records in the server's own log and no mirror | 2, 0.9, 0.9 ms | 14.2, 17.5, 27.5 s |

The export's column is the index's own gain. The gains of the ranges and of the signals were not measured apart; the two polls that the signals replace took up to 1 s each.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| When is the index written? | With the event. It adds one row without a value, or two for an ID that differs from its folded form. | By a background scan, which decodes each event again, and must follow history that arrives out of order. |
| How are existing stores indexed? | In the background, after the start. Readers scan until then, and an erasure finishes the index first. | In the migration, during which a server of several nodes has no leader. |
| Where are the ranges kept? | In a row that each node deletes after its own purge. So they outlast a crash, and a node that lags misses none. | In the request, which the next one overwrites. In memory, which a restart loses. |
| Many ranges? | Over 32 of one prefix compact that prefix, and an expiry compacts everything as before. | |

**The rewrite of the log.** The benchmark's log has 630 MiB. The filter, which decoded each event to find the deleted ones, took 10 s of an erasure, and the new log was synced 10,000 times. The filter now reads only an event's room ID and
sequence number, and copies the others. A server without mirrors syncs once a MiB. Alternating processes on three cores of a busy machine:

| | First erasure | Second |
| --- | --- | --- |
| Before | 23.5, 29.0, 25.3 s | 19.9, 21.9, 21.9 s |
| After | 15.0, 25.1, 14.6 s | 11.2, 11.4, 12.5 s |

One process with only the filter took 23.3 and 13.0 s. Of its second erasure, 7 s were the copy, and 6 s the purge, which rewrote about 400 MiB of tables at 90 MiB/s. The first purge is longer, probably because it
finishes the compactions of the benchmark's own writes.

**The benchmark hides most of a real erasure.** It has no mirror. With mirrors, one chunk of 64 KiB is in flight, and an equal pause follows it, so that keys on the same link are not delayed. In the mirror tests' simulated time, at a round trip
of 40 ms, 10 MB took 14.6 s. That is 15 minutes for this log. A larger window would queue that much ahead of the keys when a link suddenly slows, so it was left. A real log also has a join record and an expiry for each
stay, which the filter looks up in the store.

**What remains.** The user's own server rewrites its whole mirrored log, and pushes it to each mirror, so the aim of 5 s holds only on the other servers. The fix is a log of bounded segments, an index from an event to its segment,
and a snapshot that supersedes one segment. It was not built: a restore would then replay old records after newer ones, a rotation would raise the depth by which a lost branch is ranked, and neither has a test yet.
On a server of several nodes, each still polls for a purge once a second.
