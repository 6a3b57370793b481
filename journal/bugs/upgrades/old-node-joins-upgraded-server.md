Superseded by [the upgrade to store format 6](../../decisions/failures/node-upgrade.md).

# A node of release 0.2 joined a server with rooms of version 3

**Found by** a model tester, in 3 of 3 runs. The node was added as a voter, and exited when it was elected, because it could not decode the rooms.

**Cause.** Only opening a store checked its format, and the node got its copy from the leader. Peers also kept the server's earlier statement that all its nodes support that version.

**Fix.** The leader adds no such node once the store has a room of version 3, and logs why. Before that the node may join, and the server then probes its peers, so that rooms keep version 2.

**Cost.** A node of release 0.2 that replaces a lost one stays unready until it is upgraded. A room that is created between its addition and the probe still gets version 3.

**Tests.** `TestNodeOfAnEarlierReleaseIsAddedOnlyWithoutRoomsOfTheLatestVersion` in `internal/node`, and `TestRoomSupportIsLearnedWithoutALink` in `internal/federation`.
