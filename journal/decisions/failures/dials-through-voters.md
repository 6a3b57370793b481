# A server reaches whatever one of its voters reaches

**Problem.** [A leader without an uplink](../../bugs/nodes/leader-without-uplink.md) cut its whole server off from the peers that did not dial it.

**Decision.** When a socket to a peer has failed, or has not connected after 0.4 s, the leader asks one healthy voter to dial the same address and copy bytes. The first socket wins.
That covers links, relays and probes. The link's TLS runs end to end, and the leader ends it early if that voter is lost, as it does for an inbound link.
The voter is drawn for each dial, so a server that is cut off pays one handshake between nodes for each dial, whatever its size. A voter of release 0.4 refuses the connection.

**Rejected, without a run.** Handing over the leadership. Each node would have to probe the peers, a server that is really cut off or flapping could change its leader repeatedly,
and no leader may reach every peer. Each handover also replaces the links that work.

**Limits.** A middlebox that accepts the leader's sockets and then drops their data is not detected. No health check names the node.
