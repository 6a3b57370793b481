# A rolled-back server missed a distant mirror whose first node was dead

**Found by** a model tester, on real processes.

**How it showed.** A server started from a snapshot, and admitted a user whose ban a mirror of three nodes had. That mirror's round trip was 600 or 800 ms, and the node at its first address was dead.

**Cause.** A start [waits 2 s for a mirror's response](slow-mirrors-after-rollback.md), and a relay refuses after as long. That covers the two round trips of one dial, but each further address was dialled 0.95 s later.

**Fix.** Each round dials every address at once, also through a relay, and the pair's arbiter keeps one connection. Continuing only the first that completes TLS was rejected, by reasoning:
a near node that then refuses the hello would win every round.

**Cost.** A link to a server of several nodes takes one handshake for each address.

**Tests.** `TestDeadNodesDoNotDelayTheResponseOfADistantServer` and `TestSeveralAnsweringAddressesYieldOneLink` in `internal/federation`.
