# A late node that crashed again lost its writes

**Found by** a model tester, on three real nodes, in the fix for [a late node with a higher term](late-node-with-a-higher-term.md). That node started, and crashed as soon as the others had its term.
They elected a leader in the next term, and compacted the log. The node then copied the store like one that was only behind, and an unmirrored ban was gone.

**Cause.** It recognizes another branch by a gap in the terms, and its own term had closed that gap. I had thought of two elections in a row, but not of a compaction between them.

**Fix.** A node that sees a branch which it outranks saves that fact before it answers, and then keeps its records at its next copy of the store.

**Cost.** One fsync. A node of the winning branch has the mark too, so its next copy may send the leader records that a compaction has replaced, which the leader skips.

**Test.** `TestLateNodeThatCrashesAfterRevealingItsTermKeepsItsRecords` in `internal/node`.
