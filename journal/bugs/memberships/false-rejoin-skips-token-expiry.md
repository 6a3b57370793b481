# A false rejoin skipped the token's expiry

**Found by** a model tester.

**Symptom.** A client kept its WebSocket after a hang-up, a removal or a suspension. After its token had expired, a `Join` with `is_rejoin`
put it in the room's next call, with keys.

**Cause.** The [exemption for running calls](lobby-joins-after-token-expiry.md) trusted `is_rejoin` for the room of the connection's last `Join`, with no time limit.

**Fix.** The edge decides from what the core told it. The rejoin must name the membership that was last attached to the connection, so the core
checks it against later decisions. The exemption ends 60 s after a detachment, and at once with any `MembershipEnded` but `LEASE_EXPIRED`.

Clearing the room at such an end was rejected, because a client could let its lease fire, or never join, and then wait.

**Cost.** Other rejoins with an expired token need a new connection and token. They include those of SDK 0.1, which names no previous membership.

**Later.** A suspension that began and ended within those 60 s, while the device had no membership, left the exemption in place. A suspension or revocation now closes such connections with a retryable error,
so a lobby of that user reconnects once. That [missed a node without a link](missed-denial-keeps-a-rejoin.md).

**Test.** `TestRejoinContinuesOnlyALiveOrJustExpiredMembership` in `edge`, `TestLiftedDenialForbidsARejoinWithAnExpiredToken` in `simulation`, and `TestJoinChecksTheTokenOfItsConnection` in `gateway`.
