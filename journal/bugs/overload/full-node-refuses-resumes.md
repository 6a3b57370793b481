# Joins took a node's last connection, so a member that reconnected lost its membership

**Found by** a model acting as tester, on real processes with 300 connections and 365 devices.

**How it showed.** Members that changed their network could not connect again. All were muted after 14 s and removed after 20 s, with one node and with three (P6). New API connections failed too.

**Cause.** The admission of a join ignored the listener's limit, and a member's connection was never evicted, however long it had been dead.

**Fix.** [Joins leave a reserve](../../decisions/failures/resume-reserve.md), and count the memberships that have no connection. At its limit, the listener evicts closing connections and those that have been silent for 8 s.

**Cost.** A node admits 5% fewer devices than it has connections, at most 256. A join takes one more mutex twice, which was not timed.

**Tests.** `TestJoinsLeaveAConnectionForEveryMembership`, `TestFullNodeSendsAJoinerToAnotherAtOnce`, `TestMarkedConnectionPassesTheDeadConnectionOfAMember`.
