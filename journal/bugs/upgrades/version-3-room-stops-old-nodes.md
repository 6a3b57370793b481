Superseded by [the upgrade to store format 6](../../decisions/failures/node-upgrade.md).

# A partly upgraded server entered a room of version 3, and its old nodes exited

**Found by** a model tester, on real servers. During a rolling upgrade of three nodes, the new leader let a user enter a room of version 3. After that leader's crash, each node of release 0.2 exited when it was elected,
because it could not decode the room.

**Cause.** Peers withhold such a room only from a leader that lacks the version, and that leader stored whatever it could decode itself.

**Fix.** While another node reports an earlier release and the store has no such room, the server stores no event that needs version 3. The join fails as `FORBIDDEN`, and says to upgrade every node.

**Rejected.** Counting a node that has not reported, as the server does for its own new rooms. The loss of one node would then keep a server out of its first such room (P8). So a node of release 0.2 that is down from
before the leader's start until after that entry must be upgraded before it returns.

**Cost.** Such a server enters no room of version 3 until its last node is upgraded.

**Test.** `TestServerWithAnOlderNodeStoresNoEventOfVersion3` in `internal/core`.
