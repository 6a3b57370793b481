# A node that was rolled back to release 0.2 exits when it is elected

**Found by** a model tester, on real processes.

**How it showed.** A server of three nodes stored its first room of version 3 while a follower was down for a rollback. With release 0.2, that node was ready and passed `doctor`. When the leader stopped, the node was elected and exited, so no node served (P8).

**Cause.** By the code, `publishStatus` takes the release of a node that is down from its last report, and `cannotReadStore` guards only the addition of a node. [A related case](version-3-room-stops-old-nodes.md) was accepted before.

**Open.** No fix was tried, for lack of time. Counting an unreachable node as unheard would hold back the server's own rooms of version 3, but not one that it enters.

**Test.** `TestStoppedNodeDoesNotCountAsUpgraded`, [expected to fail](../test/known-issues/rolled-back-node-exits-when-elected). It shows the cause, and does not run release 0.2.
