# Detaching a former leader lost an unmirrored write

**Found by** a model tester.

**How it showed.** A server without peers goes back to one node. The guide said "Stop all". The leader stops first, the other two acknowledge a suspension, and the operator
detaches the former leader. The suspension was gone, without a warning.

**Cause.** A stopping leader hands over, so the node that `node list` showed is not the last leader. `Detach` relied on the mirrors for the rest, also if there were none.

**Fix.** A leader that hands over without a connected mirror stores that, if the others can go on. `node detach` then refuses, until the node has caught up again or the operator passes
`--accept-loss`. The guide stops the leader last, which needs no handover.

**Cost.** One field in the node's state, which release 0.2 ignores, and one fsync in such a stop. The node cannot know whether the others wrote anything, so it also refuses if they did not.

**Limits.** Refusing after every handover was rejected, because it breaks the earlier guide's steps where the mirrors return everything. A follower, a killed leader, and a leader
whose mirrors fail after its stop are still detached as survivors of a disk loss, without the later unmirrored writes.

**Tests.** `TestDetachRefusesOnlyALeaderThatMayLackUnmirroredWrites`, and `TestServerWithoutPeersRefusesToDetachAFormerLeader` in `test/`.
