# The return of a large server

## Problem

A server of 47,000 devices on five nodes needed 10 s to resume them after a restart of all nodes. In a run on separate machines each follower used 2.6 of its 8 cores meanwhile, and the leader's event loop was busy for 4.1 s.
The packet budget was the limit: it began at 5,000 packets a second, rose to two for each device once the core had counted them, and then grew by 2% in 0.1 s. A resume needs 8.
After a lost uplink, losses in the first 3 s left the followers at 5,500 to 9,000 packets a second.

## The rate follows the waiting handshakes

**Invariant.** Without a loss or a CPU backlog, the budget delays no resume over 1 s.

The gateway counts the marked connections that wait for the budget or for a thread. Each measurement raises the rate to what lets them resume within 0.5 s. That replaces the initial rate for each device.

| Case | Rule | Reason |
| --- | --- | --- |
| A loss while the rate is spent or resumes wait | For 10 s the rate grows by 10% in 0.1 s instead, while resumes would wait over 1 s | A jump would repeat the overshoot. The dials alone can cause a passing loss, so 2% is too slow |
| Any other loss | It does not hold the rate back | That is an outage |
| A write to a device that has been silent for 8 s | It is not sampled | With really dropped packets, the notices of expired leases took the rate to 200 at 20 s, and it needed 12 s to return to 5,000. The scenarios' cuts hold bytes, and hid that |
| A CPU backlog | The rate stays at what the handshakes need | They wait for a thread, behind the budget, which therefore saw no urgent work and throttled their snapshots |
| Leases have expired | The floor of one packet a second counts the waiting handshakes | The device count is then near zero |

The risk was the overshoot on a host with a hard limit, which [an earlier entry](packet-budget-causes.md#the-start) had rejected doubling for. This is one simulated restart of 3,000 devices for each cell.

| Limit, in packets a second for each device | All resumed within: before; after | Dropped packets: before; after |
| --- | --- | --- |
| None | 4 s; 1 s | 0; 0 |
| 5 | 5 s; 3 s | 172; 648 |
| 3 | 6 s; 5 s | 1,479; 9,362 |
| 2 | 6 s; 6 s | 5,737; 12,302 |

The faster growth after a congestion changed no time there. Its gain after a passing loss is only modelled.

## Other changes

| Finding | Change |
| --- | --- |
| Until the server was ready, each node left key exchanges a quarter of its threads. Only the leader loads and catches up. | A follower uses all of them. |
| Once a second the core read and rewrote the record of each absent membership, and once more at its resume, unless handshakes were late in the budget's own queue. The faster budget would have exposed that for 47,000. | A second with 100 resumes and over 1,024 absent memberships counts as a delay of the resumes. |
| After a long outage, the Go SDK's first TCP connection cancelled its other dials, and made their URLs overdue for the sweep. It dialled them again within 0.2 s. | A cancelled dial restores its URL's previous due time. |
| A starved device made further dials while the answer to its first was unread: 2.3 sockets for each device on three cores. | It waits while a dial has unread input. |

I first let any answered dial postpone the others by 1 s. A proxy in front of each hung node answers too, which would have broken the sweep's bound.
