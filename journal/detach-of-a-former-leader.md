# Detaching a former leader lost an unmirrored write

**Found by** a model tester.

**How it showed.** A server without peers goes back to one node. The guide said "Stop all". The leader stops first, the other two acknowledge a suspension, and the operator
detaches the former leader. The suspension was gone, without a warning.

**Cause.** A stopping leader hands over, so the node that `node list` showed is not the last leader. `Detach` relied on the mirrors for the rest, also if there were none.

**First fix.** A leader that handed over without a connected mirror stored that. A follower and a killed leader stored nothing, and were detached without the later writes.

**Fix.** The leader reports whether it serves without a mirror, and every node stores that while it runs. `node detach` then refuses without `--accept-loss`. A node clears the mark once the others cannot commit
without it: it is one of two, or it is stopping and enough others have announced their own shutdown with no longer log. Silence does not count, since it may be a partition. When all nodes are stopping, the
leader resigns at once, so "Stop all" leaves every node complete.

**Cost.** One field in the node's state and one in its report, which release 0.2 ignores, an fsync when the mark changes, and 250 ms more for a node's stop. Without a mirror, a node whose
group was killed at once is refused although it lacks nothing.

**Open.** A node cannot know [what changed after its stop](../test/known-issues/detach-after-a-mirror-outage). Refusing also while a mirror is connected was rejected by reasoning: it breaks release 0.2's
steps for lost disks in the usual case, where the mirrors return everything.

**Tests.** `TestDetachRefusesOnlyANodeThatMayLackUnmirroredWrites`, and `TestServerWithoutPeersRefusesToDetachAFormerLeader` and `TestServerWithoutPeersDetachesItsLastLeaderButNoKilledFollower` in `test/`.
