# `node remove` said that a stopped node was running

**Found by** a model acting as tester.

**How it showed.** Directly after the node's exit, the command failed with "is running, and would join again".

**Cause.** A node counts as reachable for 1 s after its last report.

**Fix.** `RemoveNode` refuses only a node that is still reachable after twice that time. The report of a shutdown would not do: a killed node sends none.

**Cost.** The refusal of a running node takes 2 s.

**Test.** `TestNodeCanBeRemovedDirectlyAfterItsExit`.
