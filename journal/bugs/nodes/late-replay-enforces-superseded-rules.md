Superseded by [one replay](../../decisions/failures/one-replay.md).

# A late replay enforced access rules that the same log superseded

**Found by** a model tester, on real processes. The case of a user whom the operator had reinstated again is a regression of [an unreleased fix](late-replay-undoes-a-suspension.md).

**How it showed.** A mirror returned after `accept-loss`. Two users whose lost suspensions had been lifted were removed from their call, and a suspended moderator renamed a room (S5, P6a, P6c).

**Cause.** The server answers requests during a late replay, and put each replayed rule in force at once.

**First attempt.** The server stored each rule at once, and kept the previous decision in force in memory, for a suspension for at most 5 s. A restart or a slower replay still enforced the superseded rule.

**Fix.** [The replay is a transaction](late-replay-enforces-superseded-bans.md), which replaces that deferral.

**Tests.** `TestLateReplayEndsAMembershipOnlyByItsOutcome`, `TestRestartDuringALateReplayEnforcesNoReinstatement` and `TestLateReplayAppliesNothingBeforeItsLastRecord`.
