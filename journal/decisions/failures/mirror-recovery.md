Superseded by [stale-mirror-restore](../../bugs/recovery/stale-mirror-restore.md). The rule chosen here was wrong, and a restore now waits for both mirrors.

# When a restore from mirrors may end

**Problem.** A wiped server cannot tell an empty answer from a whole one. Its mirror may have been
wiped or rolled back too, may be half refilled, or may be waiting for this very server.

| Option | Counterexample |
| --- | --- |
| End after the first answer | The server and one mirror are wiped together, and the empty mirror answers first. |
| Wait for both mirrors | One dead mirror keeps the server down although the other has everything. |
| Mirrors answer only after their own recovery | Two wiped servers that mirror each other deadlock. |
| Check that the chain of predecessors is closed | A half-refilled mirror holds a prefix, and every prefix is closed. |
| The owner marks a copy complete, and the mark dies with the mirror's disk | Chosen. |

A rollback restores an old mark, so a mirror withholds its marks until its own recovery ends, and clears
them if that recovery found anything. If no mirror has a mark, the server waits for both and takes what
they have. One gap remains: a rolled-back mirror cannot notice if it committed nothing since its snapshot,
or if its own mirrors are down. The owner then starts early, and replays the other mirror when it returns.

**Refill order.** Sending the newest records first would let a fresh mirror acknowledge sooner, but a
join without its room's creation restores nothing. Mirrors are filled in order and count only when whole.
In the test, commits keep their 40 ms round trip while the other mirror is refilled on a slowed lane.

**Wrong guess.** Authenticating each record with its index seemed enough to stop reordering. A test
mirror that omitted or swapped whole segments got the replay order 3, 1, 2. A result must now be a prefix
of the request, and a request stops where two mirrors' inventories differ, which also merges two honest
branches in order.

**Speed.** Fetches are 4 MiB, and the next is sent before the last is replayed. 300,000 records of 500
bytes take 2.6 s over a 40 ms round trip, of which about 1.5 s is the 37 round trips.

**Cost.** The owner keeps its sealed log beside its events, so that it can refill a mirror. Each event is
thus on its origin's disk twice. Rebuilding the log from the events would save that, but the mirror would
have to understand payloads.

**The tests can fail.** Each of these was broken on purpose, and a test caught it.

| Break | Caught by |
| --- | --- |
| The mirror acknowledges without its fsync | `TestAcknowledgementWaitsForOneMirrorSync` |
| Recovery ends without the listed records | `TestRollbackReplaysTailAndLaterIncarnations` |
| An incomplete copy ends a restore | `TestRestoreWaitsForTheMirrorThatWasNotWiped` |
| A rolled-back mirror keeps its marks | `TestRestoreDoesNotRelyOnRolledBackMirror` |

## Details that the manual omits

- A mirror that lists records and serves none for 10 s is not waited for, unless the disk is lost. A lone server accepts a restored backup after 2 s.
- A copy is complete once its owner has filled it. A mirror that finds its own disk rolled back does not call it complete until the owner fills it again.
- A segment's header names its predecessor, and start times order the branches of a rollback.
- The evidence of a loss, and the flag that a database needs a restore, survive restarts until the server has been ready. Only `rollcall init` creates a database without that flag.
- Records that a receipt waits for are pushed at once, but at most every 10 ms, and all others every 250 ms.
- A compaction uses at most half of a link. A mirror at its quota is emptied and refilled instead, [if the other covers it](../../bugs/recovery/last-copy-released.md).

## Figures of the store at version 0.1

On a shared 32-core AMD EPYC machine, with a load average of 17 to 47.

| Figure | Result | Command |
| --- | --- | --- |
| Key deliveries per CPU-second, full rotation of 2,000 senders on 25 servers | 1.13 to 1.19 million | `go test -run '^$' -bench 'Rotation/bundles$' -benchtime 1x -count 3 -cpu 4 ./internal/keyroute` |
| Restore of 300,000 records of 500 bytes over a 40 ms round trip | 2.6 s | `go test -run '^$' -bench Restore -benchtime 3x ./internal/federation/mirror` |
| Reopening with a nearly full log, at 30,000 and 300,000 records | 0.11 to 0.31 s | `go test -run '^$' -bench AfterCrash -benchtime 1x -count 3 ./internal/store` |
| A synced 500-byte commit, with 1 and 32 writers | 1.4 ms and 0.19 ms each | `go test -run '^$' -bench ApplyAndSync ./internal/store` |

The rotation figure includes decoding client frames, encoding and decoding peer messages, reports,
garbage collection and checking every key. It excludes TLS, WebSocket framing and system calls. The
restore figure uses in-memory disks and excludes the engine's work for each record.

## A bootstrap before the replay

The independent check found that a server that started from an old disk judged a peer's bootstrap by that disk. An invitee whose invite was mirrored got the final `NOT_INVITED`. Release 0.3 does the same.
Such a request now waits for the replay, like a local join (`TestServerRefusesNoBootstrapBeforeItsReplay`). A room that the disk lacks altogether was not affected.
