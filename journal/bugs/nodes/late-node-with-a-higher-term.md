Superseded in part by [node-upgrade](../../decisions/failures/node-upgrade.md): its rules for release 0.2.

# A late node with a higher term stopped the server for good

**Found by** a model tester, on three real nodes. While one node was down, a second was restarted a few times. Then the third crashed, the second was rolled back, and
the first returned. Those two served. When the third returned, both left the group, and no restart brought a leader back.

**Cause.** A start without every node skips terms, so that its branch of the log outranks what the absent node has. But the absent node may have skipped more terms.
Raft then elected it, and each voter found that the leader lacked its committed entries. A node that leaves the group needs a leader to join it again.

**Fix.** Terms cannot order two branches, so the majority does. Each report carries the terms of the node's log. A node votes for no candidate that outranks its committed
entries without having them, and does not wait to catch up with such a log after a start. The late node's term still ends one leadership. The next leader is from the
majority, and the late node [sends it its records](late-node-records.md). A copy of the store is checked against the leader's last compacted entry, since its own term is then the highest.

My first version missed a case, which its test showed. If the late node has compacted its log beyond the others' last index, they cannot tell its branch from a later part of their own, and elect it.
They keep their records and replay them, but it counted as intact and skipped the mirrors. A node that has committed more than any other node holds is now unverified, so it replays the mirrors first.

**Rejected, by reasoning.** The voters could keep their IDs and copy the late node's store. It would then serve without the writes of the majority until they were replayed.

**Cost.** One failover when such a node returns. A report grows by about 15 bytes for each election in the retained log. Nodes of version 0.2 neither send nor check the terms. A second tester showed that one of them still elected the late node, with the same outage.
The late node cannot abstain instead: after an ordinary rollback the majority outranks another branch too, and would then elect nobody.
So a candidate makes the check for each old voter, from its last entry and applied index, and asks none on an outranked branch for a vote. That alone left the majority without a leader, since the old node deferred to the late node's log. The late node therefore reports an empty log to it.
If the late node runs version 0.2 too, the two are a majority without any new code. Old nodes were tested only as an overlay of the present source.

**Test.** `TestNodeAsksNoOldNodeOnAnOutrankedBranchForItsVote`, `TestLateNodeWithAHigherTermCopiesTheStoreOfTheMajority` and `TestLateNodeThatIsAheadOfAllOthersIsNotIntact` in `internal/node`.
