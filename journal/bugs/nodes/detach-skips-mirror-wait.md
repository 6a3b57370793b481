# After `node detach`, the server served without its mirrors

**Found by** a model tester of servers with several nodes.

**How it showed.** A follower misses a ban, the other two disks are lost, and the operator detaches the survivor while the mirror is down. The server was
ready after 2 s, and the banned user decrypted the call.

**Cause.** `Detach` removed the node's state and nothing else, so recovery took the store for an intact one.

**Fix.** `Detach` marks the store as `Restore` does. It makes no exception for the last leader, since a deposed leader looks the same on its own disk.

**Cost.** Going back to one node needs [both mirrors](../recovery/stale-mirror-restore.md), and devices that have been without an answer for 16 s rejoin.

**Tests.** `TestDetachedNodeFoundsNewGroup`, and `TestDetachedSurvivorWaitsForItsMirrorAndEnforcesAMissedBan` on real processes.
