# Late records are replayed only at a start

## Problem

Records that a disk has lost can return while the server serves: from a mirror that was silent at the start, or from a node that missed an election.
Any prefix of them may end between a ban and its unban. Release 0.3 merged them into the running rooms, so it had a second replay beside that of a start:
a transaction of staged decisions, a deferral of exclusions for 5 s, and an analysis that guessed which bans the records would lift. The guess had
[cases that it could not decide](../../bugs/nodes/slow-replay-enforces-a-lifted-ban.md), in which a member was removed by a ban that the same records lifted.

## Invariant

Records are replayed only before the server serves. A running server stages them. When their source has served all that it has, the run ends, and the next
one replays them before it handles a link or a request. A start publishes no room until its graph has attached the records, so only their outcome is enforced.
`Engine.Replay` fails after `MarkRecovered`.

## Options

| Option | Result |
| --- | --- |
| Decide more cases without the graph | Not possible: whether another server's unban is valid is the resolution itself. |
| End the run at the first lost record, and fetch the rest while unready | Rejected by reasoning. The outage lasts as long as the fetch, 134 s for each chunk at 0.25 Mbit/s. The start also sees new evidence, and waits again for a mirror whose loss the operator has accepted. |
| Stage, and replay at the next start | Chosen. It deletes 345 lines of the core. The staging run has judged the evidence, so the next waits for nobody. |
| Store a node's records in their own segments | Rejected by reasoning. A compaction may have deleted the prefix, and a restore would replay them before the snapshot that has their predecessors. They are sealed again, as a new segment at the end of the log. |

A leader starts the next run inside its term, like a failover without the election. A single node closes its devices' connections, and they resume.

## What went wrong

- I expected the wait for a slow graph to disappear too. A start needs it, so it stays.
- My first version ended the run for any staged record that the log lacked. A peer that keeps a superseded segment, and lists one record more, could then
  have ended every run. Only a record beyond the superseded ones counts now (`TestSupersededRecordsEndNoRun`).
- A replay can rewrite an access rule, and only a ready server logged that. Such rules are now logged when the replay ends.

## Cost

- One interruption of the whole server for each source that returns late. It lasts as long as a start's load and the replay. In one simulated run with three
  nodes, where computation takes no time, the edges' confirmations paused for 116 ms. It was not measured on a large server.
- A room whose graph is slow to attach the records has no roster meanwhile, so its senders withhold frames.
- A hostile mirror that is the only holder of lost records could release them one at a time, with an interruption for each. It now [waits longer each time](../../bugs/recovery/mirror-releases-records-singly.md).
- An erased stay that a node returns enters the log until the compaction that its replay requests. Release 0.3 filtered it first.

## Tests

`TestSlowReplayEnforcesOnlyItsOutcome` and `TestSlowReplayHidesNoRemoteUserWhoseBanItLifts` hold the graph for 30 s. `TestLostBranchSchedules` loses and returns random branches. It passed 250 new seeds, and failed
when a returning node or `node detach` applied the whole log, and when the quarantine refused no join.
