# Silent connections kept a server's nodes from connecting (K20)

**Found by** a model developer, and stated in the threat model. While 1,024 connections to a node's port sent nothing, it closed every further one, those of the other nodes too.

**Judgement.** It admits nobody, and an account does not help: it needs access to a port that the manual has operators firewall. But it needs no credential, and a fix exists within the trust model.

**Cause.** At its limit, the port refused the newest connection. The port for other servers already cancelled the oldest handshake.

**Fix.** Both ports now do so, with `admission.HandshakeLimiter`. An authenticated connection no longer counts, and is never cancelled.

**Not covered.** A client that opens 1,024 connections within the duration of one handshake between nodes still cancels it. That is a flood, which needs the operator's network defences.

**Test.** `TestSilentConnectionsKeepNoNodeOutAndCloseNoSpare`.
