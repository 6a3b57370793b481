# Work that grew when a large server had no leader

**Problem.** In the first run of `national`, each node of the largest server shared 8 cores with three or four other servers and with the network's tunnel. The machines were 85% busy, and dropped
packets from just before the fault. The election took 3.6 s. Further leaders followed, up to term 15, and the server never served its 70,000 devices again. The machines were too small, but
three mechanisms made a shortage worse, and each began only after 5 s without a leader.

| Mechanism | Evidence | Change |
| --- | --- | --- |
| Twice a second, each node fetched every other node's whole table of leases, which that node encoded under the table's mutex | 17 s of CPU time on seven nodes in about 5 s. The new leader's event loop ran for 0.2 s in 7 s and was taken for stalled, by inference waiting for that mutex | A node lists only the keep-alives that it has received itself, copies the table before it encodes, and is asked less often if it is large: every 1.5 s at 100,000 leases |
| A report of lapsed leases that got no answer in 0.5 s was tried through every third server: up to 14,000 connections with 120 servers | By reading | At most 32 relayed paths at a time, in a random order |
| Links and handshakes had 768 descriptors less the store's, whatever the federation's size | Three nodes ran out, and the stores of two of them failed | Six more for each server. No listener accepts a connection on one of the last 320 descriptors |

**Not changed.** A device's handshake cost 1.2 ms, and was 40 of the seven nodes' 135 s of CPU time. The packet budget fell to its floor of one packet a second for each device, as it should on a path that loses packets.

**What that broke.** A voter that could not reach one node no longer learnt its keep-alives from the others, and [hid its live members](../checking/speed-and-sfu-review.md). In a round in which a node does not answer, a voter now also fetches one other voter's whole table.

## A backlog that fed itself

In the second run the new leader's loop got 23% of a core, and adopted its rooms in 20 s. Then 27,000 memberships ended, and one iteration took 2.7 s; I infer that it was the finalisation with their leaves.
Further terms followed, and two servers with 18,000 and 10,000 devices stalled until the largest call had drained.

| Mechanism | Evidence | Change |
| --- | --- | --- |
| A long iteration counted as a pause of the process. The grace period made every dormant session resume at once, and the next leader defer no room | The logs of three terms | The loop reads the clock every 256 steps. Up to 5 s of work count as a failover, and begin no grace period |
| The probe handed the leadership over after 3 s, to a node that had more to do | The same | 3 s count only without progress. The limit of 6 s remains |
| A server with a backlog lacks every peer's renewals, so it took each for starting, and sent it the renewals of all others | 0.76 of a loop's 1.9 s, in a call of 100 servers | A peer that has renewed on its present link is not starting. Each list is built once for a finalisation |
| Each bootstrap that waited for the lost server announced its room to 119 servers every 2 s, for a store read on each one's loop, and each tick visited all of them | 17% of the loops' time in the first run | Repeated announcements share 2,000 a second, and a room's first one starts at once. The link's goroutine reads the store. A tick visits the servers that have not declined |

With over 34 waiting bootstraps on one of 120 servers, a repetition now takes longer than 2 s. A new link still carries the announcement of every waiting bootstrap, once.

I did not bound the leaves of one finalisation. A renewal vouches for every lease, so a delayed leave needs an absence, which costs more than the leave.

In the next run, with these changes and [the loop's priority](../speed/loop-priority.md), the server kept its second leader. [Its takeover](takeover.md#a-federation-of-120-servers) was still too slow.
