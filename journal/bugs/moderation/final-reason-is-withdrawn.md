# A membership returned after a final reason

**Found by** a model acting as tester, on real processes with a cut or a restart of the member's server, and in the simulation.

**How it showed.** Other servers reported `REMOVED_FROM_ROOM`, `REMOVED_FROM_CALL` or `CALL_ENDED`, on which an SFU evicts, and listed the same membership after the heal.
That followed a ban, kick, removal, end or closing that a concurrent demotion revoked, and a reversed `guest_rule`, closing, lock, guest's ban or demotion.

**Cause.** Every server gave a final reason from its present state, but the home server writes the leave only from its own, which had the reversal too.

**Fix.** [Binding removals](../../decisions/roster/binding-removals.md).

**Cost.** One more control event for each home server whose members a request excludes. An exclusion without one is reported as `ENTRY_EXPIRED`, up to 2 s later.

**Tests.** `final_reasons_test.go`, `reopened_call_test.go`, `TestEndingSchedules`, `TestBackdatedRemovalBindsOnlyEarlierJoins`.
