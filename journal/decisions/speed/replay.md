# A replay without reads on the event loop

**Problem.** A wiped server of 23,000 devices replayed 18,456 records in 7.5 s, with the replay at 76 to 95% of its event loop. The target is 25,000 records a second.

**Method.** `go test ./test -run '^$' -bench Restore -benchtime 3x -restore-executables OLD,NEW` builds a log with real processes, and has each executable restore it in turn. It checks the numbers of devices and events.
The figures are for 14,000 devices in 3,500 calls, of which half were created on other servers: 18,600 records, 40,000 events and 18 MB. A scenario with a wipe had the same 2.2 events in a record.
The machine was shared, and the mirrors were on the same cores, without a delay. The old code is four times faster here than in the run above.

## Where the time went

CPU seconds of one profile each, on three cores. The second profile was taken under more load from other work.

| Phase | Before | Where | After | Where |
| --- | --- | --- | --- | --- |
| Start, links and the first chunk | 0.1, elapsed | | 0.1 | |
| Later chunks | No wait | Beside the replay | No wait | The same |
| Decryption, which is all the verification | 0.04 | Between the chunks | 0.04 | The same |
| Decoding | 0.31 | Between the chunks | 0.38 | Other goroutines |
| Reading a join record for each entry | 0.41 | Loop | None | |
| Loading rooms, and reading leaves and read limits | 0.55 | Loop | 0.37 | Other goroutines |
| Inserting rows | 0.33 | Loop | 0.2 | Other goroutines |
| Graphs, rosters and encoding rows | 0.5 | Loop | 0.7 | Loop |
| Storing the log's own copy | 0.15, elapsed | Between the chunks | 0.15 | The same |
| Pebble's flushes and compactions; garbage collection | 0.7; 0.2 | Background | 0.8; 0.3 | Background |
| From the end of the replay to the first roster | 0.3 to 0.4, elapsed | A tick, and one finalisation of every room | The same | |

## Design

Records are still applied one at a time, in log order, by the code that applies every event. So nothing can be reordered, and an interruption repeats a chunk as before. Only the work around that has moved.

| Change | Replay on 11 cores | On 3 cores |
| --- | --- | --- |
| None | 2.07, 1.89, 1.95 s | 2.55, 2.80, 2.75 s |
| Groups of 256 KiB share a batch, and their rooms and leaves are read one group ahead. A new entry reads no join record. Each chunk is decoded in parallel | 1.15, 1.01, 1.24 s | 2.08, 2.38, 1.83 s |
| Decoding overlaps the replay, and a new room reads no read limit | 0.94, 0.96, 1.07 s | 1.74, 1.81, 1.75 s |

The times count from the start of the process. The write values of a chunk are also raised together now, which this log does not measure.

Release 0.4 and this code, in turns:

| Log | Records | Cores | Replay: 0.4; now | First roster: 0.4; now |
| --- | --- | --- | --- | --- |
| 14,000 devices in calls | 18,700 | 8 | 1.93, 1.87, 2.50; 1.06, 1.00, 1.21 s | 2.25, 2.27, 2.97; 1.42, 1.44, 1.60 s |
| 1,400 devices in calls | 1,860 | 3 | 0.34, 0.30, 0.33; 0.23, 0.27, 0.26 s | 0.44, 0.45, 0.44; 0.35, 0.36, 0.36 s |
| 600 past calls | 5,370 | 3 | 0.54, 0.37, 0.43; 0.32, 0.26, 0.35 s | 0.62, 0.42, 0.53; 0.43, 0.33, 0.43 s |
| A room with 1,000 members and 4,000 call events | 1,690 | 3 | 0.41, 0.35, 0.31; 0.25, 0.48, 0.33 s | 0.42, 0.36, 0.32; 0.27, 0.50, 0.34 s |
| Ten times that room, beside other load | 16,840 | 3 | 2.83, 2.40, 2.77; 2.25, 2.24, 1.94 s | 2.86, 2.41, 2.80; 2.29, 2.25, 1.97 s |
| The same, one run with less load | 16,640 | 3 | 2.12; 1.10 s | 2.14; 1.13 s |

A log of thousands of past calls, and a server of several nodes, were not timed.

**Cost.** The peak of resident memory rose from 330 to 340 MiB to 380 to 420 MiB on 11 cores.

## What stands in the way

That is 15,000 to 20,000 records a second, against 7,500 to 10,000. The loop's own work is 14 µs for each event, which alone allows about 33,000 records. The start and the pauses between chunks take the rest.
On three cores the limit is the 4 s of CPU time in all.

- Applying rooms in parallel was not built. A room's events also change the leases, the accounts and the peers' tables, which belong to the loop.
- Building the batch of the log's own copy beside the replay, in a buffer of its final size, changed nothing in four pairs of runs (1.04 to 1.28 s against 1.00 to 1.25 s). It was not kept.
- **Wrong guess:** that an idle loop would halve the time on three cores. A quarter of the CPU time is Pebble's, and a tenth is the first touch of new memory.

**Test.** `TestReplayRestoresTheRowsOfASerialReplay` compares every row with a replay that applies each record alone, and unloads nothing. Its random logs have 2,400 rooms, bans, locks, removals, suspensions, erasures
and a key's retirement, and are also replayed with an interruption.
