# A starved node kept its leadership and its joiners

**Found by** a model acting as tester, on real servers of release 0.4.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A follower ran for 10 ms in every 710. Its joiners were shed for 34 s, beside two idle nodes (P8) | Each node shed by its own budget, and the SDKs retry on the same connection | The node closes that connection while another has capacity | `TestShedJoinerGoesToAnotherNode` |
| A leader at 4% of a core led for 20 s beside two idle voters, and all calls were muted (P5) | A handover needed 3 s without any progress | It hands over by its [availability](../../decisions/failures/slow-node.md) | `TestStarvedNodeLeavesItsWorkToTheOthers`, `TestLeaderWithASlowDiskYields` |
| A leader moved up to 200 devices a second to a follower with an fsync of 1.5 s, which disconnected them | The follower looked healthy between two fsyncs | Moves stop for 15 s after each sign of an unhealthy node | `TestLeaderMovesNoDeviceWhileAFollowersFsyncIsSlow` |

By reading, a starved follower also kept the key links of other servers, and the links that it passed on to the leader. It now ends both.

**The first fix was not enough.** A node without CPU time lowers its budget to 200 packets a second, which admitted about one joiner's handshake a second. Joiners that knew only its URL
never got the `Welcome` with the other URLs. Up to 50 such handshakes a second now pass the budget's queue.

**Two more faults showed on real processes,** at 100 joins a second.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The follower with the fsync of 1.5 s still disconnected 25 devices a second, which had joined there by chance | It counted as cut off, although its edge had a link to the leader | It keeps its devices while that link is up, until it has waited 6 s for one fsync | `TestFollowerWithASlowFsyncKeepsItsDevices` |
| A node that ran for 20 ms in every 500 needed over 10 s to close its connections, and a leave took 8 s | It closed a tenth at each poll, and polled twice a second | The share follows the elapsed time | `TestShedConnectionsClosesAGreaterShareAfterALongerInterval` |

**Cost.** A redirected joiner makes a second handshake. A device that reaches only the slow node [is disconnected twice](slow-node-ends-memberships.md).
