# Requests wait at their edge, by class

**Problem.** An edge passed every request to the core at once. In a storm the queue held tens of seconds of work, and [a resume waited behind it](../../bugs/overload/resume-behind-joins.md).
Three detectors each covered a part: the core shed new joins after two seconds of late inputs, a reader stopped above 4,096 inputs, and a follower's stream above 131,072. None bounded updates or rejoins, and the last two stopped keep-alives.

**Invariant.** An edge has about 200 ms of the loop's work at the core, at any core speed. The rest waits at the edge, by class, and a wait fails only a join, an update or a lobby, at no cost to the core.
The [edge's reference](../../../internal/edge/README.md#the-request-window) has the rules.

**The window's size.** If a request was the `k`th in flight and is acknowledged after `L`, the core's rate is at least `k / L`. The window becomes that rate times 200 ms plus the link's least latency, from 16 to `8k`.
It needs no history, reaches 1,000 in two round trips, and a saturated core gives a fixed point.

| Rejected | Why |
| --- | --- |
| A fixed window | 12,000 joins a second at 10 ms need over 120. A prototype with 128 made keep-alives wait 1.6 s on 0.4 cores, and a slower core makes that unbounded |
| Free a slot with the answer | An fsync of 2 s would leave 16 resumes for each 2 to 4 s, and joins that wait for a dead peer's room would block all others |
| A priority queue on the leader, without a window | It orders across edges and needs no message. But the leader would decode, hold and refuse all of a tenfold load, and it is the node that lacks the time |
| Shed at arrival, by the predicted wait | Each retry costs more than the wait, and a failover's backlog ends by itself |
| Shed after 1 s, like the packet budget | A failover's resumes alone can take longer, and its joins would then queue twice |
| Refuse every unproven rejoin while the edge is overloaded, as before | After a wiped disk all rejoins are unproven, and their own queue is the overload. By reasoning they would never be admitted |
| Never shed a rejoin | This was the first design. With 15,400 rejoins on 0.4 cores it had no wrongful leave, but devices waited up to 29 s with neither a roster nor a hint, which P5 forbids |
| Refuse a connection's 33rd waiting request, and always replace its lower classes | A client that pipelines joins and leaves was refused by an idle server |
| Count every resume as class 2 | After an outage each rejoin begins with a resume that is refused, and a live member's would wait behind all of those |

A model reviewer found two faults in the first design: a close dropped a waiting resume, which confirms a membership after a restart, and a move could wait beyond its 2 s.

**Cost.** One small message from the leader for each 8 requests of a follower, unless another has carried the count. A burst on an idle link waits up to two round trips between the nodes.

**Limits.** An edge that has only new joins gets as much of the loop as one that has resumes. A follower of release 0.4 has no window, and this leader sheds none of its joins for the loop's delay.
