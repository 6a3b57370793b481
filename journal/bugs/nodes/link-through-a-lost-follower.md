# A link through a lost follower delayed a join beyond 5 s

**Found by** a model developer's [campaign of seeds](../../decisions/checking/seed-campaign.md), as one of the three cases of K96.

**How it showed.** A peer had dialled a follower, which passed the link on to its leader and then lost its power. A join of that peer arrived 5.17 s after its acknowledgement (P1, P8).

**Cause.** The leader knew after 1 s that the follower was lost, but not which links passed through it. Both ends waited for the link's timeout of 3 s.

**Fix.** A node names itself in the TLS hello of each connection that it forwards. The leader closes those of an unreachable node after 1.3 s of silence, and dials the peer itself.
In the simulation, at a round trip of 900 ms, the join arrives 1.0 s sooner.

**Rejected.** Closing them as soon as the node is unreachable. A follower with a slow fsync is unreachable again and again, and forwards all the time.

**Cost.** A follower's pause of 1.3 to 3 s now ends the links that it forwards. A follower of release 0.4 names no node, so its links keep their timeout.

**Tests.** `TestJoinOfAPeerArrivesAfterTheLossOfTheFollowerThatForwardedItsLink` and `TestLinkOutlivesTheSlowFsyncsOfItsForwarder`.
