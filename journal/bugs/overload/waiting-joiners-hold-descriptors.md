# Waiting joiners took the connections of members

**Found by** a model acting as tester, on real processes with 1,220 connections and 1,000 joiners beyond `max_device_count`.

**How it showed.** After a restart of 0.1 s, 32 to 93 of 800 members dialled in vain and lost their memberships (P6).

**Cause.** An authenticated connection could not be evicted, even without a membership. At the limit, the listener stopped accepting before it could see a resume mark.

**Fix.** The edge tells the gateway each connection's phase. Only one with a membership, a resume or an undecided join is spared. Any other can be evicted 3 s after its `Hello` or its membership's end, or 0.1 s after a refused join.

**Cost.** Each time that a node reaches its limit, its lobbies and waiting joiners must dial again, since the listener cannot tell a resume before it has accepted it.
The eviction carries a retry hint of 5 s. Without one, the 1,000 joiners dialled 1,900 times a second and the server used half a core; with it, 160 times and 7%.

**Tests.** `TestMarkedConnectionPassesWaitingJoinersThatHoldEveryDescriptor`, `TestPhaseFollowsTheMembership`. The device of `TestEvictionSparesAuthenticatedAndMarkedConnections` is now in a call.
