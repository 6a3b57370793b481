Superseded by [the upgrade to store format 6](../../decisions/failures/node-upgrade.md).

# A node that was rolled back to release 0.2 exited when it was elected

**Found by** a model tester, on real processes.

**How it showed.** A server of three nodes stored its first room of version 3 while a follower was down for a rollback. With release 0.2, that node was ready and passed `doctor`. When the leader stopped, the node was elected and exited, so no node served (P8).

**Cause.** `cannotReadStore` guarded only the addition of a node, and not the election of a member. [A related case](../upgrades/version-3-room-stops-old-nodes.md) was accepted before.

**Fix.** Once the store has such a room, no node votes for a member of an earlier release or hands it the leadership, and `node list` and `doctor` report it. That member still follows and votes.
It would refuse its vote to a shorter log, so the leader sends it an entry only after an upgraded follower has it, unless none is healthy and has caught up.

**Second fix.** That report was a warning, so `doctor` still exited 0, which the manual takes as the end of an upgrade. The check `nodes` now fails, and `RollcallNodeDown` covers that level.

**Rejected.** Counting a stopped node as one of release 0.2. The loss of a node would then keep its server out of its first room of version 3 (P8), and give the whole federation new rooms of version 2.

**Cost.** Beside such a member, the loss of the upgraded follower delays commits by an election timeout. If most nodes run release 0.2, they elect each other, and must be upgraded.

**Tests.** `internal/node/outdated_test.go` and `TestNodesCheckFailsBesideAnOutdatedNode`. On real processes, the node of release 0.2 was elected in none of 28 stops and kills of the leader.

## The member has the longer log

**Found by** a model tester, on real processes. The upgraded follower stopped, one write committed, the leader was killed, and the follower started. The two nodes refused each other their votes, and elected no leader (P8).

**Fix.** Such a member gets votes if its log is longer than that of every reachable upgraded node. Its followers store its entries, but do not acknowledge the one of its own term, and then ignore it.
It commits nothing, and so never loads the rooms. When it steps down for lack of a quorum, the logs are equal, and it votes for an upgraded node. The nodes only drop messages, which Raft tolerates.

**Cost.** A second election. On real processes with release 0.2, a write succeeded 11.3 s after the follower's start in three runs, against 8.5 s with all nodes upgraded. That exceeds the allowance of 10 s.

**Test.** `TestOutdatedNodeWithTheLongerLogReplicatesItWithoutServing`.
