# Nodes without a leader starved each other with TLS handshakes

**Found by** a model acting as tester, on real processes.

**How it showed.** Seven voters and 25 nodes that only serve devices shared two cores, of which they used about two thirds. After a pause of the 25, or a cut of the leader and some of them, both cores were saturated and the
leader handed over. Confirmations stopped for up to 31 s, senders were muted, and joins took 19 s or more (P8). That happened in three of three runs.

**Cause.** A node without a leader for 5 s fetched the keep-alives of every other node twice a second, each time on a new connection. With a lapsed lease it also fetched each voter's replica.
For 32 nodes that is up to 2,400 handshakes a second. The starvation kept the nodes from their leader, and so kept the exchange running.

**Fix.** `edgelink.LeaseFetcher` keeps a stream for the next fetch, and the exchange runs one fetch at a time for each node. A node whose fetch is still running counts as failed, so a voter is asked instead.
After the same pause the leader stayed, no frame failed, and the slowest join took 7.9 and 8.4 s in two runs. The first handshakes still saturated both cores for 6 s.

A node of release 0.4 answers once on each connection, and so still costs a handshake in each round.

| Option | Why not, by reasoning |
| --- | --- |
| Reuse without the limit of one fetch | Each late handshake would start up to three more, just when the node is slow |
| Carry the keep-alives on the key streams | A node of release 0.4 would still need the present exchange beside it |
| A longer interval for many nodes | The lapse of a lease leaves 5 s for the exchange and the report (P2) |

**Cost.** After a short cut, a kept stream can stall for the fetch's timeout of 2 s, where a new connection followed in 0.5 s.

**What remains.** In a review, the same pause still failed in one of three runs. Both cores were saturated for about 10 s after the nodes resumed, the leader changed, and nine joins were late, the slowest with 14.2 s.
No sender was muted. In the other two runs the slowest joins took 3.9 and 6.2 s. The probable cause is the first handshake of each pair of nodes; no profile was taken. There is no test, since the simulation has no real CPU costs.

**Test.** `TestNodesWithoutALeaderReuseTheirConnections`, in which a node opened 156 connections before.
