# A late replay enforced access rules that the same log superseded

**Found by** a model tester, on real processes. The case of a user whom the operator had reinstated again is a regression of [an unreleased fix](late-replay-undoes-a-suspension.md).

**How it showed.** A mirror returned after `accept-loss`. Two users whose lost suspensions had been lifted were removed from their call, and a suspended moderator renamed a room (S5, P6a, P6c).

**Cause.** The server answers requests during a late replay, and put each replayed rule in force at once.

**Fix.** It stores each rule at once, but the previous decision stays in force until it has every record that the mirror listed. An operator's request still applies at once.

**Rejected, by reasoning.** Merging the rules of one fetch misses a reversal in the next. Storing them only at the end loses them in a crash.

**Cost.** A lost suspension takes effect up to 5 s later. The bound keeps a slow mirror from prolonging that user's access. A lost reinstatement waits for the whole replay, a restart, or the operator.

**Not covered.** [A restart during the replay, or a suspension whose reversal takes over 5 s](../test/known-issues/restart-during-a-late-replay). [Room bans](late-replay-enforces-superseded-bans.md) are still applied one by one. By the code, so are the rules that another node returns.

**Tests.** `TestSlowLateReplayDefersOnlyReinstatementsToItsEnd`, `TestDeferredSuspensionEndsAMembershipOnlyIfItIsNotSuperseded` and `TestDeferralAppliesToReplayedReinstatementsAndNotToRequests`.
