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

**A second fix.** Some of those devices were still muted for 15 s or more, until all had returned twice. The node now asks its members to move, which keeps the old connection until the new one works.
On real processes, a follower that ran for 15 ms in every 315 lost no connection, and 193 devices had moved within 10 s. That run had no load balancer.

I first spared calls of over 128 members, as a busy leader does, since their senders then repeat their keys. A close has that cost too.

**Cost.** A device whose two attempts fail stays on the slow node, until its own heartbeats time out.

**Tests.** `TestEvacuationMutesNoDeviceThatReachesNoOtherNode`, `TestStarvedNodeKeepsADeviceThatReachesNoOther`, `TestMarkedConnectionPassesTheBudgetOfAnEvacuatingNode`.
