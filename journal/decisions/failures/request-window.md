# Requests wait at their edge, by class

**Problem.** An edge passed every request to the core at once. In a storm the queue held tens of seconds of work, and [a resume waited behind it](../../bugs/overload/resume-behind-joins.md).
Three detectors each covered a part: the core shed new joins after two seconds of late inputs, a reader stopped above 4,096 inputs, and a follower's stream above 131,072. None bounded updates or rejoins, and the last two stopped keep-alives.

**Invariant.** An edge has about 200 ms of the loop's work at the core, at any core speed. The rest waits at the edge, by class, and a wait fails only a join, an update or a lobby, at no cost to the core.
The [edge's reference](../../../internal/edge/README.md#the-request-window) has the rules.

**The window's size.** If a request was the `k`th in flight and is acknowledged after `L`, the core's rate is at least `k / L`. The window becomes that rate times 200 ms plus the link's least latency, from 4 to `8k`.
It needs no history, reaches 1,000 in three round trips, and a saturated core gives a fixed point.

**The commit.** On a starved leader the commit is slower than the loop, so the window alone let one batch take every device's update. The core now withholds its acknowledgements while the open batch has as many requests
as the last commit needed 300 ms for, beyond the duration of a small commit. So a slow disk does not shrink the batches. Resumes write nothing, and do not count.

**Late peers.** On separate machines, 47,000 rejoins shared the loop equally with the catch-up of six peers. Their renewals waited 10 to 15 s, so admitted members had no keys. The loop was only 57 to 72% busy, on a machine
that was 80% busy, so a priority within the loop would not have sufficed. While `n` peers' messages wait over 0.5 s, each join or update now delays the acknowledgements by `n²` times its own duration, up to 0.5 s. That frees the rest
of a join's CPU time too. By this rule one flooding peer halves the joins at worst, and no number of peers stops them.
The reserve of CPU time [still can](../../../test/known-issues/flooding-peer-stops-joins/README.md).

| Rejected | Why |
| --- | --- |
| A fixed window | 12,000 joins a second at 10 ms need over 120. A prototype with 128 made keep-alives wait 1.6 s on 0.4 cores, and a slower core makes that unbounded |
| Refuse a move whenever the window is full | With a floor of 4, ordinary moves were refused, and a test of a leader's loss had unplanned reconnections |
| A floor of 16 | A simulated core that decides under 10 joins a second held 11 s of them from 7 edges, where nothing sheds them (P5) |
| Free a slot with the answer | An fsync of 2 s would leave a few resumes for each 2 to 4 s, and joins that wait for a dead peer's room would block all others |
| A priority queue on the leader, without a window | It orders across edges and needs no message. But the leader would decode, hold and refuse all of a tenfold load, and it is the node that lacks the time |
| Shed at arrival, by the predicted wait | Each retry costs more than the wait, and a failover's backlog ends by itself |
| Shed after 1 s, like the packet budget | A failover's resumes alone can take longer, and its joins would then queue twice |
| Refuse every unproven rejoin while the edge is overloaded, as before | After a wiped disk all rejoins are unproven, and their own queue is the overload. By reasoning they would never be admitted |
| Never shed a rejoin | This was the first design. With 15,400 rejoins on 0.4 cores it had no wrongful leave, but devices waited up to 29 s with neither a roster nor a hint, which P5 forbids |
| Refuse a connection's 33rd waiting request, and always replace its lower classes | A client that pipelines joins and leaves was refused by an idle server |
| Count every resume as class 2 | After an outage each rejoin begins with a resume that is refused, and a live member's would wait behind all of those |

A model reviewer found two faults in the first design: a close dropped a waiting resume, which confirms a membership after a restart, and a move could wait beyond its 2 s.

## Runs

These are real processes, on one shared machine and run once unless the row says otherwise. A starved node gets SIGSTOP and SIGCONT in turn.

| Load | Result |
| --- | --- |
| 15,400 rejoins, leader on 0.4 cores | No violation in three runs, in which 9,200 to 10,300 rejoins were shed and count as shed joins. The last device was back after 19 to 31 s. Before the window, such runs had 10 and 53 wrongful leaves, and 3 ghosts |
| 47,000 rejoins on separate machines, with the priority of late peers and other changes | No violation of P5 or P6, where the run before had 6.8 million in all. All were back after 14 s, and about 26,000 joins and rejoins were shed. It had 87 receipts without a mirror, and 212 disagreeing rosters during the cut |
| 12,000 joins in 6 s, leader on 0.15 cores, which takes about 350 a second | Running calls kept every frame and member, and the longest lockout was 1.8 s. All had joined after 35 s. The leader had at most 269 MiB |
| 7,000 devices that update without a pause, voters on one core each, before the limit on batches | 4,000 updates a second, and running calls kept every frame and member. A node had at most 714 MiB, and the leader's live heap was 170 MB |
| 4,000 such devices, leader on 0.15 cores, without the limit on batches | 555 devices dialled again because their keep-alives had no answer |
| The same with it, five runs | None did. In the run that logged them, commits took at most 1.0 s. The run with a profile and heap dumps had six commits of 2 to 4 s, which were not traced |

In the starved runs a moderator's request took up to 10 s. Its connection [waited in two queues](../../bugs/overload/moderator-waits-among-joiners.md).

**Cost.** `BenchmarkJoinRate` with three nodes, alternately on 8 shared cores: 5,262, 5,630 and 6,085 joins a second with the window, and 5,833, 6,953 and 5,158 without. The mean is 5% lower, which is within the runs' spread.
That machine cannot show 12,000 a second, so only `TestWindowDoesNotLimitACoreThatKeepsUp` does, with a model of the core and a round trip of 10 ms.
The link carries one small message from the leader for each task with two or more requests of a follower. A burst on an idle link waits up to three round trips between the nodes.

**Limits.** An edge that has only new joins gets as much of the loop as one that has resumes. A follower of release 0.4 has no window, and this leader sheds none of its joins for the loop's delay.
