# Large graphs are resolved by jobs

## Problem

A long resolution ran as a coroutine under the engine's mutex, for 25 ms of each tick, and was cancelled by a panic. Loads had a scheduler of their own.
Messages for a loading room were dropped and fetched again, and a local ban had a second signing path to pass a resolution. The simulation reached
none of this, because its rooms are small.

## Options

| Option | Outcome |
| --- | --- |
| A worker owns each graph, and sends the core a copied view | Rejected without a measurement. The view needs every member and removal, which the graph keeps in pages on disk. Signing an event, which needs the heads and the auth rules, would cost each join two hand-overs |
| One lock for all graphs | Rejected. A turn for a small room would wait for a large one |
| A lock for each graph, which a job releases every 256 steps; small graphs are resolved in the turn | Chosen |

So the core does resolve small graphs, and reads a large one in place. A turn waits up to 100 ms for the job that it started, since nearly all end far sooner and a second turn would delay the join.

Three runs each on a shared 32-core Intel Xeon, with `go test -run '^$' -bench . -benchtime 1x -count 3 ./internal/graph`. The old runs followed the new ones.

| Benchmark | e65c586 | Jobs |
| --- | --- | --- |
| `AttachJoins`, in order | 72 to 80 ms | 58 to 68 ms |
| The same, each event by a job as in a large room | | 97 to 111 ms |
| Load of 20,000 joins | 1.00 to 1.04 s | 0.78 to 1.05 s |
| Review of a proof of 10,000 events | 0.42 to 0.45 s, spread over 8 times as long | 0.45 to 0.50 s |
| A turn that reads a graph during its resolution | | 15 to 23 µs |

## What was given up

- A local ban waits for the event that is being resolved. It is acknowledged later, so P4 holds.
- Loads no longer take turns. One oversized room's load delays the next one's, but no smaller room's.
- No proof is fetched during a load. The room waits up to 2 s for them afterwards.

## What the simulation found

`TestLowThresholdSchedules` sends nearly every load and resolution to a slow job. It was written with the jobs, so it never ran on the old engine.
It does not reach a rebuild or a load with a backlog, which have scripted tests.

| Seed | Defect | Test |
| --- | --- | --- |
| 7048 | While a mirror's replay waited to be attached, a join failed as `NOT_FOUND`, and a guest as uninvited | `TestRoomIsNotReportedAbsentWhileItsReplayIsAttached` |
| 9109 | A roster that was published during such a replay hid a member and showed it again | `TestRosterIsFirstPublishedWhenItsReplayIsAttached` |
| 10218 | The first response of `WatchRosters` omitted the own members of a loading room, which reads as their leave. 3 of 10 runs failed, and 0 of 30 afterwards | `TestWatchNamesTheOwnMembersOfALoadingRoomAsAbsent` |
| 12041 | The same for a resumed member while a replay waited. 5 of 60 runs failed, and 0 of 160 afterwards | `TestWatchNamesAResumedMemberAsAbsentUntilItsReplayIsAttached` |

Seed 14022 failed in 80 of 80 runs, until the API [judged each membership](../failures/partial-renewals.md#wrong-guesses). A wiped server got an entry back from a mirror, but not its leave, and listed the absent member for 5 s.
`isCorroborated` held for the whole room, although the other servers never showed that membership.

## A wrong guess

My first version had one queue of slots for all sizes. Three colluders' rooms could then have kept every other room from loading for minutes.

## Retired formats

Store formats 1 and 2 and room version 1 were deleted with their fixtures. Version 0.1 creates only rooms of version 2, but it can hold one of version 1
in a format 3 store, from a migrated development store or from a peer. Such a store opens and keeps the events. That room has no members and
refuses every request. Version 0.1 migrated positions and snapshots lazily, so their old encodings are still read.
