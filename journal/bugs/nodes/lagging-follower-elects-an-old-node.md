Superseded by [the upgrade to store format 6](../../decisions/failures/node-upgrade.md).

# A follower without the first room of version 3 elected a node of release 0.2

**Found by** a model developer, as a lead, and then shown on real processes.

**How it showed.** A member returned with release 0.2 after the server's first room of version 3. The leader was killed, and the upgraded follower started from a disk that was older than that room.
It elected the old node, which exited when it loaded the room. No node served in the 30 s that the run lasted (P8). A follower that has stored that room's entry without applying it did the same in a test.

**Cause.** [The check for such a member](rolled-back-node-exits-when-elected.md) read only the applied store.

**Fix.** While its term has no leader that serves, a node also searches its unapplied entries. A follower stores the old leader's whole log before it acknowledges the entry of that leader's term. It therefore
finds the room in time, and withholds that acknowledgement, as if it had always had the room.

**Cost.** The same real run serves after 10.9 s, since it needs a second election.

**Tests.** `TestFollowerThatMissedTheFirstLatestRoomStartsNoOutdatedLeader` and `TestFollowerThatHasNotAppliedTheFirstLatestRoomElectsNoOutdatedNode` in `internal/node`.
