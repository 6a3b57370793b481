# A node that missed a suspension let an expired token rejoin

**Found by** a model developer, from the code of [the earlier fix](false-rejoin-skips-token-expiry.md), and shown in the simulation.

**How it showed.** A device's lease fired, and its token had expired. Its user was suspended and reinstated while its node was cut off from the leader, which then died. The device rejoined under the next leader.

**Cause.** The core closes a suspended user's connections by an output on the link to their node, and that output was lost with the link.

**Fix.** The exemption from the token's expiry holds only on the link on which the core last attached the connection. A running call gets it back when the next leader resumes it.
A pending rejoin that used the exemption is refused at the end of its link, and not passed to the next leader.

**Cost.** A device whose token has expired, and whose rejoin meets a failover, needs a new connection and token.

**Tests.** `TestDenialThatANodeMissedForbidsARejoinWithAnExpiredToken` in `simulation`, and `TestRejoinContinuesAMembershipOnlyOnTheLinkThatAttachedIt` in `edge`.
