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
