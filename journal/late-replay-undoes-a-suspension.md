# A late replay undid a suspension if the lost rule's clock was ahead

**Found by** a model tester, as a lead from the code, and reproduced in a test of the core.

**Cause.** The highest revision of an access rule wins, and a revision is at least its writer's wall time. A lost reinstatement from a node whose clock was ahead thus outranked a later suspension, and the other way round.

**Fix.** A rule that the present run has committed is later than any replayed one. Each rule also names the revision that it replaces, so after a restart or failover a stored suspension survives a reinstatement whose writer did not know it.
In both cases the server writes its rule again above the replayed revision, so a later replay of the log agrees. During a start it only stores that rule, since it may not log yet.

**Cost.** One more field in each rule, which release 0.2 ignores. If a server goes back to a store with a suspension that a later reinstatement did not know, the user stays suspended.

**What remains.** The clocks still decide if the server replays both rules, or if a lost suspension meets a reinstatement of an earlier run.

**Rejected, by reasoning.** If the stored rule always won, a late node that becomes the leader would keep its old reinstatement against the majority's suspension. If a concurrent suspension always won, a returning mirror would undo
later reinstatements. Both would happen with correct clocks.

**Tests.** `TestLateReplayFromAClockThatWasAheadUndoesNoAccessRule`, and the expected failure `clock-ahead-undoes-a-suspension`.
