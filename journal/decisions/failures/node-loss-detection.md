# How a device learns that its node is lost

## Problem

A device sent a keep-alive every 4 s and waited 2.5 s for the answer, so it needed up to 6.5 s to notice a paused or isolated node. A join is complete only with every member's key, so one
such device delays each join of its call. For a p99 of 3 s, nearly every device has to move in about 2 s, not most of them.

## The two designs

| | Heartbeats (kept) | Standby connections |
| --- | --- | --- |
| Mechanism | Each frame states when the next follows. The node writes an empty one after 1 s, and the device dials another node 0.4 s after that is due. | A second connection to another node, which says when it has not heard the first for 1 s. The device resumes on it. The listener evicts it when descriptors run out. |
| Code | `gateway/heartbeats.go`, both SDKs | Commit 03fed758, Go SDK only. The next commit removes it. |

One machine that other work shared, one server of five nodes, 7,400 to 8,300 devices in meetings, a device round trip of 80 ms and 50 joins a second. The variants took turns, with three seeds, and no run had a violation.
A join takes 0.42 s without a fault. Both designs include the faster dials below.

| Join to decrypt, s, from 1 s before the fault to 6 s after | Before | Heartbeats | Standby |
| --- | --- | --- | --- |
| A follower pauses: p99 | 6.6, 6.9, 6.9 | 2.2, 2.4, no figure | 1.6, 1.7, 1.6 |
| The slowest | 6.9, 7.1, 7.2 | 3.2, 2.5, no figure | 3.3, 2.5, 1.8 |
| Two followers are isolated together: p99 | 7.2, 7.3, 7.1 | 2.8, 2.8, no figure | 6.9, 6.8, 6.5 |
| The slowest | 7.5, 7.5, 7.7 | 3.4, 3.2, no figure | 7.2, 7.1, 6.8 |

In the third run with heartbeats, the generator was 305 ms late at p99. It showed 2.2, 2.2, 3.3 and 3.5 s.

| The five nodes with idle calls, side by side, three seeds | Before | Heartbeats | Standby |
| --- | --- | --- | --- |
| Descriptors | 8,590, 8,110, 7,710 | 8,560, 8,080, 7,680 | 16,850, 15,890, 15,100 |
| Packets a second, both directions | 7,270, 6,940, 6,640 | 19,970, 18,920, 17,910 | 7,830, 7,450, 7,110 |
| Cores | 0.40, 0.51, 0.49 | 0.52, 0.58, 0.59 | 0.40, 0.50, 0.52 |
| Resident MiB | 962, 995, 965 | 967, 949, 950 | 999, 1,003, 965 |
| Handshakes for a join | 1 | 1 | 2 |

At this size each node's fixed memory and garbage hide that of the standby connections.

Standby connections are faster for one loss, and cost far fewer packets. They lose where it matters most. A device whose standby is on another lost node is as slow as before, and a site takes several nodes with it.
Nodes know nothing of sites, and behind a load balancer a device cannot choose. A node with 10,000 devices also has descriptors for only 9,200 standbys. Both together would be best, and twice the code.

**I expected standby connections to win,** until I counted how many joins one uncovered device delays.

| Not built | Why |
| --- | --- |
| Probes from the device | Each costs the server a read as well as a write. |
| TLS session resumption | In TLS 1.3 it saves a signature, and neither a round trip nor the key exchange. |
| A load balancer that resets connections | An overloaded node fails its checks too, and would lose all its devices at once. |

The handshakes remain, but the phases of the heartbeats spread them over 1 s, and the budget paces them.

## Dials and requests

An untried URL is dialled after 250 ms instead of 500, and a dial that a paused node's kernel has accepted gets a second one after 1 s instead of 1.5 or 5.5.
With three URLs that was 5.5 s for every third joiner. The p99 of the joins outside those windows, which includes such dials, fell from 1.9 to 1.5 s.

A request without a response probes its node after 0.5 s, and another connection 0.5 s later. A timeout alone would abort requests on slow links, as [earlier ones did](../../bugs/sdks/probe-aborts-a-slow-download.md). A new connection that
overtakes a probe on an open one shows that the link works. A script cannot close a pooled connection, so behind one URL it switches to the browser's pool for requests without credentials.

## Short of packets

The first version made an overload worse. In the simulation, 450 devices are on three nodes whose packets are limited from some moment on, and one node loses its power 10 s later. Two runs each:

| Packets a second for each node | All have resumed after, before | First version | With the losses of heartbeats sampled, and the known capacity |
| --- | --- | --- | --- |
| 700 | 2, 6 s | 4, 4 s | 4, 4 s |
| 450 | 6, 6 s | 8, 8 s | 6, 6 s; 8, 6 s in a repetition |
| 340 | 8, 8 s | 16, 12 s | 8, 8 s; 8, 12 s in a repetition |
| 230 | Not within 20 s | Not within 20 s | Not within 20 s |

The budget's rate regrew while it was unused, so heartbeats returned, were lost, and caused handshakes. At 230, which is one packet a second for each device beside Raft's, they still lose half of all packets before the fault,
against a quarter without them. A random interval of 1 to 1.25 s, against bursts, changed nothing.

## What remains

- A node that stalls for over 0.4 s loses some devices to the others, at most once in 30 s for each device.
- A node that hangs between a joiner's upgrade and its `Welcome` has stated no interval, and costs that join about 3 s.
- A first join that a load balancer sends to a hung node, in the 0.75 s before its check fails, waits 8.5 s. With one URL it cannot tell that from an overloaded server, where a second dial would do harm.
- Behind a load balancer with HTTP/1.1, a probe takes a new connection, so a request stays on its hung node.
