# A slow node ended the memberships of devices that reached no other node

**Found by** a model acting as tester, on real processes. It was new with [the evacuation of a slow node](starved-node-keeps-its-work.md), and in no release.

**How it showed.** Three nodes with 520 devices stood behind a TCP load balancer with affinity and no health check. One follower ran for 10 ms in every 410, for 40 s.
The leases of 76 of its 170 devices expired (P6). Before the evacuation existed, all of them had stayed connected and audible. With a load balancer that polls `/readyz`, as the documents require, nothing failed.

**Cause.** The node closed all connections within seconds, and again at each return. Its budget took back only a few handshakes a second.

**Fix.** Members' handshakes share the joiners' 50 a second that pass the budget of such a node. A device that has been closed twice stays. The second close is for a load balancer that has yet to notice.

| Build, one run each | Expired leases | Muted frames, at one a second | Last muted frame, after the fault's start |
| --- | --- | --- | --- |
| Without an evacuation | 0 | 0 | |
| With it | 76 | 1,429 | Until the repair |
| Only sparing a device that was closed twice | 88 | 1,082 | Until the repair |
| Also passing the budget | 0 | 346 | 28 s |
| The same, beside other load on its three cores | 0 | 615 | Until the repair |

**What remains.** Some of those devices are muted for 15 s or more, until all have returned twice. Behind a load balancer without affinity or health check, three slow nodes of five muted a few for 12 s.
A move, which opens the new connection first, would avoid that, but exists only for small calls.

**Cost.** A device that returns twice by chance stays on the slow node, until its own heartbeats time out.

**Tests.** `TestStarvedNodeKeepsADeviceThatReachesNoOther`, `TestMarkedConnectionPassesTheBudgetOfAnEvacuatingNode`.
