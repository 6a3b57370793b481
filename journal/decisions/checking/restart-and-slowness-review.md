# Review of restarts and slow servers

A model that wrote none of these changes read them, and tested them on real processes: the window for resumes, rooms that a start prepares outside the event loop, streams that wait for a peer,
the held own membership, the slow loop's backlog, the drain of events, moves from a slow node, a joining node's ID, rival claims, and the move to a faster relay.
Each node had a network namespace behind a packet router. The checkers share no code with `rollcall-bench`. Everything ran on three cores of a busy machine.

## Finds

| Find | Origin | State |
| --- | --- | --- |
| [Devices stayed on a slow node after the loss of another node](../../bugs/nodes/moves-repeat-a-lost-target.md) | New | Fixed, except for two lost targets and SDKs of release 0.4 |
| [Resumes delayed the leaves behind an update](../../bugs/overload/resumes-delay-a-leave.md) | New, shown only in a unit test | Fixed |

## Runs

One run each, unless stated.

| Scenario | Violations |
| --- | --- |
| A rolling upgrade of eight nodes of three servers from release 0.4, and the rollback, under churn and moderation, with the SDK of 0.4 | None |
| The same with the present SDK, and one link relayed throughout | None |
| Random kills, power losses, pauses and wipes of four servers with 13 nodes | None |
| Kills, stops and reboots with stages, guests and locks | None |
| Four restarts of a server with about 300 devices, of which 70% lose 3% of their packets | None |
| A starved follower with the SDK of 0.4 | None |
| Direct paths of 1.5 s, then cuts and the loss of nodes during the hold of their relays | None |
| One server of six runs for 15 ms in every 615, with a cut and a peer's restart | 31 joins on it took over 10 s, up to 53 s, and so did their rosters and keys. That checker cannot excuse shed joins. Established members lost nothing |
| A link of 400 kbit/s that also carries a mirror and a relay, at 40 changes a second, with a round trip of 40 and then 740 ms | Late joins and leaves, disagreements of up to 21 s, and missed frames, also without these changes |
| The same at 14 changes a second | Late joins and leaves only at 740 ms: 12, 13 and 185 in three runs, and 23, 90 and 157 without these changes. Disagreements in one and two of those runs |

The last two are the [known backlog of a thin link](../failures/peer-backlog.md). In one such run the link was replaced as congested, which took 2.5 s.

No changed test in these packages became weaker. `TestTLSInputIsReleasedBetweenFrames` went with the code that it tested.

## Speed

`BenchmarkJoinRate/servers=4,nodes=1`, alternately, on eight cores of the same busy machine. The difference is within the noise. No peer was late, so no task was long.

| Build | Joins a second | CPU time for each, in µs |
| --- | --- | --- |
| Before these changes | 4,719, 5,119 and 4,556 | 448, 461 and 439 |
| After them | 4,453, 4,450 and 5,068 | 420, 465 and 493 |

## Leads

- A wave of cheap resumes enlarges the ordinary request window too, since that follows all requests in flight. A burst of joins just after it may reach the core unshed.
- A device that ignores `MoveRequest`, or has a request in progress at both attempts, stays on a slow node.
- After a cut, a peer's renewal may precede its summaries, and so make its rooms count as omitted. With an incomplete history, that could expire live members early.
- Updates, keys and rosters were not timed, nor was a commit behind a long task.
- Read but not run: the mirrors' catch-up, the pacing of joins behind mirrors, and the budget's growth during a light loss at thousands of devices.
