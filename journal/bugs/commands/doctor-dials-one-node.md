# `doctor` failed for a healthy peer with one node down

**Found by** a model tester, on real processes.

**How it showed.** A peer listed its three nodes, and one was killed. `doctor` exited 1 in 4 of 12 runs, although the link was up (M3, P8).

**Cause.** The diagnosis dialled only the next address in turn.

**Fix.** It dials all addresses at once, and reports the first that passes, or else the one that got furthest.

The [other probes](probe-dials-one-node.md) had the same fault.

**Test.** `TestDiagnosisPassesIfAnyAddressAnswers`.
