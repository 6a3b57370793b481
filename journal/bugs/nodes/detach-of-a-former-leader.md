# Detaching a former leader lost an unmirrored write

**Found by** a model tester.

**How it showed.** A server without peers goes back to one node. The guide said "Stop all". The leader stops first, the other two acknowledge a suspension, and the operator
detaches the former leader. The suspension was gone, without a warning.

**Cause.** A stopping leader hands over, so the node that `node list` showed is not the last leader. `Detach` relied on the mirrors for the rest, also if there were none.

**First fix.** A leader that handed over without a connected mirror stored that. A follower and a killed leader stored nothing, and were detached without the later writes.

**Second fix.** Every node stored whether its server lacked a connected mirror, and cleared that mark when it saw the others shut down. It missed whatever changed after the node's stop.

**Fix.** [A later rule](detach-after-a-mirror-outage.md) replaced both.

**Tests.** `TestServerWithoutPeersRefusesToDetachAFormerLeader` and `TestServerWithoutPeersDetachesItsLastLeaderButNoKilledFollower` in `test/`.
