# Leases across a failover

## Problem

The [tenth check](../checking/promise-audit.md) paused a leader for 1 s and then failed over twice within 15 s. Silent devices stayed for up to 46 s, and one
was removed 12.4 s after its last keep-alive. The leader's hub inferred keep-alive times from the batches that passed it, and vouched for them only
with a full renewal. The pause began a grace period, in which renewals are partial, so each later leader dropped the times and began another.

A device also took any confirmation as proof of its lease. One whose uplink lost everything, while its downlink delivered deltas, resumed a
membership whose leave a wiped disk had lost.

## Design

Both faults came from guessing what the core had applied. Now each commit states it: the keep-alives since the last one, the ended leases, and the times of
the server's start, its last grace period and its last full renewal. Every edge keeps a replica.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When may a leader continue from the replica? | If its last update is under 5 s old, whatever the kind of renewal. An unresumed membership stays unresumed. | Keeping the hub's table, and adding the grace period to it: the hub cannot see which resumes the core has confirmed. |
| What does a failover do to a running grace period? | It ends 3.5 s later, and the next leader inherits the original end. | At least 5 s from each new leader's load: failovers 5 s apart would extend it for ever. |
| What does the loss of a node do to a lease? | Each lease that runs then gets 3.5 s, counted from its keep-alive, when it falls due. A lost edge, a failover and a short stall share this rule. | Only the lost edge's sessions, as before: that misses a device whose resume went to the lost node. |
| Is a leader's stall an outage? | Only from 2 s on. Otherwise a running majority might not have replaced it yet. | Asking the followers whether they ran: the first seal after the stall precedes their answers. |
| What does a reply date? | The last keep-alive in the replica, which is usually the previous one. The device reports its age in a resume, and the server compares that with 20 s. | Waiting for the core: it adds a commit to every confirmation. Echoing the device's own stamp: the lease counts from the server's lower bound, which is earlier. |
| And after a late keep-alive? | One more write, in the lowest class, once the device's date trails by over 4.5 s. | Nothing: a device that was silent for 14 s then rejoined after a disk loss with an outage of 8 s. |

The rejected options were reasoned about. Only the last was run. A punctual device has the same margin as before, 20 s from the previous keep-alive instead
of 16 s from the last, less one round trip for dating it twice.

A leader that lost power with an unsent entry, and restarted at once, won the election with the longest log and had no replica. A device was removed 11 s after its last
keep-alive. If the nodes that have followed a leader are a majority, the best of them now campaigns first.

## A short cut between two nodes

A cut of about 1 s closed most of a follower's connections. The check had named one cause, and the test for it found two more.

| Cause | Fix |
| --- | --- |
| The leader still held the edge's old stream, and its sessions won against their own resumes by microseconds of dating error. | A stream names its edge, and ends that edge's earlier one. |
| Each node redialled only a peer that it found silent. The first to redial was heard again, so the other kept its stalled stream, and counted as cut off. | A node also redials when its peer does. |
| A SYN that the cut dropped was repeated after 1 s, at the moment when the edge hands its devices over. | A dial starts another attempt every 200 ms. |

A paused node that woke did the same to a device that had moved: its last keep-alive on the old connection was later than the date of its new `Join`, which is the start of
the handshake. Two joins of one membership are now ordered by the `age_ms` that the device wrote.

My first test passed without any fix, because the simulated network delivers the old stream's close at the heal. It now delays the open connections, as TCP's backoff does.

## Nodes that cannot dial each other

Raft's connections survive a failover, but an edge had to dial the new leader. If it could not, its devices moved after 3.3 s and could get a key too late.
A shorter timeout would save 1 s, and risk closing a whole node's connections when a handshake is merely slow. Permanent edge streams to every node would add
heartbeats and a state for each. Instead each node keeps one idle, authenticated connection to every other, which also takes a TLS handshake out of each failover.

## A node lost under one packet limit

Three nodes shared 2,500 packets a second for about 720 devices, and one with over 400 of them was cut off. It closed them all at once, half the closes were lost, and the
others then took 36 resumes a second: exactly their minimum share, since rotations kept the queue of keys busy. These are the violations in the recorder's schedule of five faults, on a busy machine.

| Change | Violations in each run |
| --- | --- |
| None | 1,331; 6,043; 19,348 |
| The edge closes no faster than its budget could take the devices back | 10; 908; 4,212 |
| With that, late resumes go ahead of keys that have waited under 0.5 s | 0; 0; 145 |
| **Under 1 s** | 0; 0; 62; 478 |
| Under 2 s | 0; 215; 811 |

Two faults remain. After a crash, a device whose packets are lost waits out its silence timeout and resumes again. And in four runs with resumes ahead, a few devices missed
frames 4 to 5 s after the crash. In the one that I traced, neither device had moved. No run without that change showed this, so it may be its cost.
One node that crashes under a limit of 5,000 had 24 and 44 violations before, and 100 and 80 with 1 s, of P3 only.

## A bare majority that restarts

In the simulation, with one seed, its devices decrypt 8.4 s after the start, or 12.2 s if another server is down too: 8 s for the third node, 2 s for
the mirror and 2 s for the peer. A wait of 5 s for the node would meet the 10 s. I left it at 8 s. The slow case is the one with a mirror down, and that is when
an election without the third node is most likely to lose an acknowledged write after a rollback.

## Results

With the tenth check's recorder and its rules unchanged, on real processes on a busy machine (load average 40 to 120).

| Schedule | Before | After |
| --- | --- | --- |
| 14 faults of leaders in 110 s, 1,223 memberships | 21 violations of P2 | None |
| Four cuts of 1 to 1.3 s between a follower and the leader | 99 connections closed | None |
| No dial between nodes, and the leader crashes | 1 failed decryption in four runs | None in four runs |

## Not solved

- A leader without a replica under 5 s old began a grace period, until a [later fix](../../bugs/nodes/failover-series.md).
- The spare connection serves one link. If dials still fail when the edge next needs one to that node, it hands its devices over.
