Superseded by [one replay](../../decisions/failures/one-replay.md).

# A late replay enforced bans and unbans that the same log reversed

**Found by** a model tester, on real processes. A model developer showed the same for the records of a node that returns late, in the simulation.

**How it showed.** A mirror returned after `accept-loss`. Two users whose lost bans had been lifted were removed from their call. A banned user's `JoinRoom` was acknowledged for 0.05 s, with 2 MiB of log between the unban and the second ban.

**Cause.** A running server applied each fetched chunk at once, and so acted on a prefix of the lost records. A restart kept that prefix in force.

**Fix.** The mirror package stages the records in the store until a peer has served all that it has. A late node sends all of its records on one connection.
The core then applies their control events and access rules as one transaction, ahead of the call events. It writes them to the store first, so a start or a new leader completes it before serving.
Each room that the transaction has reached answers no request until it ends, and removes nobody by a replayed event. The access rules apply in its last turn.

| Rejected, by reasoning | Why |
| --- | --- |
| Apply everything in one turn | A whole log would stall the leases, and a large graph is resolved in the background anyway. |
| Restart the run, and replay before serving | Every call would be interrupted. |
| Apply the staged prefix after a timeout | That enforces a decision which may be reversed. |

**Cost.** A lost ban, suspension or leave takes effect only when the last record has arrived. If the mirror fails for good before that, none does. A restart, a failover or 10 minutes without a chunk starts the fetch again.
The records take their disk space twice until then. Nodes have one more kind of connection, so a late node's records wait for a leader that knows it.

**Slow attachment.** A room whose replayed events take over 5 s to attach enforces its state from then on, because P4 outranks a kept membership. That removed a user whose ban the same records lifted.
The server now reads the staged events first, and spares a user whose last member event is its own join, if that join descends from every earlier replayed event. It had authorised that join after those bans.
Any other ban, kick or removal of that user applies as before, also one from another lost branch. Sparing every user whose last event is a join would let another server forge one.

**Limit.** [Some concurrent joins, and some of other servers' users](slow-replay-enforces-a-lifted-ban.md), are still excluded after 5 s.

**Tests.** `TestLateMirrorEnforcesOnlyTheOutcomeOfItsRecords` on real processes, `TestNodeThatReturnsLateEnforcesNoSupersededBan`, `TestLateReplayAppliesNothingBeforeItsLastRecord`, and those in `internal/core/admission_join_order_test.go` and `replayed_joins_test.go`.
