# A late node in a nearby term dropped its writes without a replay

**Found by** a model tester, on three real nodes, with the faults of [a late node with a higher term](late-node-with-a-higher-term.md) and an erasure that truncated the Raft log.
In 4 of 14 elections the late node got a copy of the store, and an unmirrored ban was gone.

**Cause.** Only a gap in the terms tells a node that the copy is of another branch. Each branch skipped between 2^20 and 2^21 terms at a time, so two of them often ended less than a gap apart.

**Fix.** A start skips up to 2^36 terms. Two branches then end too close together in under one of 100,000 such events, and a leader in a lower term is recognized exactly.

**Rejected, by reasoning.** A node could keep every record that a copy lacks. After each compaction, a node that had only been down would then keep and send its whole old log, erased stays included.

**Cost.** The term in `rollcall_node_term` can have 11 digits or more.

**Test.** `TestBranchesThatSkipTermsIndependentlyEndFarApart` in `internal/node`.
