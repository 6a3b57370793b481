# `rollcall join` omitted the leaves during its own rejoin

**Found by** a model tester, who suspended the command for 23 s while another member hung up.

**Symptom.** No line said that the member had left.

**Cause.** The command ignored `RosterReset`.

**Fix.** It remembers the members that it has printed, and after a reset prints a removal for each that the new roster lacks. The TypeScript SDK
has no reset: it emits the removals itself.

**Cost.** None.

**Test.** `TestLeaveDuringARosterResetIsPrinted` in `internal/cli`.
