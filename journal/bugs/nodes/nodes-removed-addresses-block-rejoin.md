# After two machines were replaced, a brief disk error removed the third node for good

**Found by** a model tester, who followed docs/operator-guide.md#several-nodes and then filled a disk for 3 s.

**Symptom.** The node waited for the two removed nodes, and `status` said "3 nodes vote".

**Cause.** A reopened store used the `nodes.addresses` of the process's start. The health check counted any node that sent reports.

**Fix.** The process remembers the members from when it was last ready, which no rollback of the disk can change. A node without Raft reports that as its problem.

The regression test then found a second cause. Applied entries were not synced, so the stored members still had the removed nodes, and the node waited 8 s for them. A change of members is now synced.

**Cost.** One fsync for each change of members.

**Test.** `TestNodeReopensItsStoreAfterOthersWereRemoved` fails without either part.
