# A slow event loop's backlog must not feed itself

**Problem.** About 1 seed in 5 of `TestOverloadedMachineSchedules` had late events, and 1 in 30 a disagreement, an expiry or a ghost. The cause was taken to be plain lack of capacity.
A trace of each task in seed 6051 showed otherwise. In 30 s the slow server ran 216 finalisations and 108 ticks or other control tasks for 138 inputs of its peers, of which 5 were events.

| Waste | Invariant |
| --- | --- |
| It named peers as unreachable whose renewals were in its own queue, so the others sent a summary of each room every 2 s | It asks for no forwarded renewal of a linked peer whose messages wait here |
| It applied every old renewal and summary | Of a late series, only the last apply. An event ends a series, since a renewal dates the leave behind it |
| A task had one input, and a finalisation followed it | While a peer is late, a task lasts up to eight finalisations, within 250 ms |
| Each batch of a link began with a task that only read the backlog | The previous batch's last input reads it |
| It applied the rest of a closed link's batch | [The rest is dropped](../../bugs/overload/replaced-link-looks-cut-off.md) |

| Option, by reasoning | Why not |
| --- | --- |
| Longer tasks only for peers | Resumes and keep-alives would get 2 ms in each 250 ms. Edges get the same duration, so the shares stay |
| All inputs of a task in one iteration | The simulation charges each iteration, so that would only weaken the fault |
| Longer tasks at all times | A large batch has a long finalisation, which would lengthen the next batch. The duration at most doubles, and only while a peer is late |

**Cost.** While a peer is late, a commit can wait for a task of 250 ms. Otherwise a peer's batch has one task fewer.

**Tests.** `TestSlowEventLoopKeepsEveryPromiseBesideFivePeers`, which had over 3,000 violations, and `TestOnlyLateAndSupersededInputsAreDropped`.

## A second attempt

In seed 7769 the loop has 20 iterations a second. In 30 s it ran 173 finalisations, 55 ticks or other control tasks, 37 reads, 30 tasks of edges and 97 of peers. In seed 3111 the random choice of a lane once gave three late peers no turn for 2.5 s.

I built two rules for the time in which a peer is late: a finalisation follows only after a task's duration of other work, and a peer is next once the other lanes have had that duration.
The finalisations fell to 121, but ticks took their place. Seed 7769 kept its 13 or 14 late events in 3 of 3 runs, and six other seeds still failed in most runs. **The rules were not kept,** since they would also delay the commits of a large server after a heal.

| Not built | Why not |
| --- | --- |
| Count a task in inputs instead of time, since a pause ends it after two | A real input takes microseconds, so it would help only this simulation |
| Run a task's first input in the task's own iteration, which saves a quarter of them | It would mainly weaken the fault |
