Superseded by [the order of joins on the elapsed clock](../../decisions/roster/join-order.md).

# After the loss of a join, its rejoin was wrongly admitted or refused

**Found by** model developers and testers, as limits of [earlier](rejoin-after-a-lost-expiry.md) [fixes](late-kick-spares-a-rejoin.md).

**How it showed.** A server lost a join with its disk. A reloaded page then rejoined a call that was ended since. A user who had been kicked before the join was refused. An earlier end or exit that a peer returned late ended the rejoin.

**Cause.** Only the server had a record of what preceded the join.

**Fix.** The device keeps [the baseline](rejoin-invariant.md), also across a reload. An end that a heal delivers waits for the lost events, as an exit did.

**Open.** A client that returns no `rejoin_context` is still ordered by its `age_ms`, which a reload resets, and an earlier kick refuses it.

**Tests.** `internal/core/admission_rejoin_test.go`, `TestEarlierCallEndThatAPeerReturnsLateEndsNoRejoin`, `TestEarlierKickPreventsNoRejoinOfALostJoin` in the simulation, and `web/test/pages/reload.test.ts`.
