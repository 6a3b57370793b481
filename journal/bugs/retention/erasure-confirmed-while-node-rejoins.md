# An erasure was confirmed while a rolled-back node was rejoining

**Found by** a model tester, in 4 of 39 rounds that started a follower from an old copy of its disk.

**How it showed.** No server was unconfirmed, and a table of that follower had the display name (D5, D6).

**Cause.** The leader removes a rolled-back member and adds it again a tick later. The purge check covered only members.

**Fix.** The group's state lists the addresses between those two changes, so the check also covers them after a crash of the node or a failover. `node remove` clears one.
The check also covers a running node with a database that is not a member yet.

**Cost.** A new field in the group's state, which release 0.2 ignores.

**Test.** `TestPurgeCheckWaitsForANodeThatStoppedBeforeItsReadmission`.
