# A leader without an uplink kept leading, and its server could dial nobody

**Found by** a model acting as tester, on real processes, with a leader that reached only its own nodes.

**How it showed.** No join to a room of an unlinked server completed (P8). With the fault on two servers, their calls split: 1,093 failed decryptions in 45 s (P5, P3).

**Cause.** Followers passed inbound links to the leader, but only the leader dialled, and only from its own machine.

**Fix.** It also [dials through another voter](../../decisions/failures/dials-through-voters.md).

**Cost.** One handshake between nodes for each dial that fails or takes 0.4 s.

**Test.** `TestLeadersWithoutUplinksLinkThroughTheirFollowers`.
