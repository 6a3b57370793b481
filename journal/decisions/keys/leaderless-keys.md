# Keys without a leader

## The problem

Every key message between two nodes, or to and from a server of several nodes, passed the leader's relay under one mutex. At a failover keys stopped until the
new leader had links and attachments, and a new link epoch then made every sender repeat its unconfirmed keys. A call of over 128 that rotated during a slow failover lost frames.
Keys are not durable, and lockout rests on the sender's confirmations, so nothing needed the leader to order them.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who holds the connection to a peer? | One gateway node for each peer; each node its own | Each node. A gateway keeps one window and the fewest sockets, but adds a hop, and its loss stops all nodes' keys for that peer for a handshake. It was not built. |
| When does it exist? | While a room is shared; on demand | On demand, closed after 60 s. The leader's link carries the first keys, so a cold start adds no round trip, and an idle server has no key link. |
| Who may send on it? | Both ends; the dialer | The dialer. An accepted link may come from a second copy of the peer, which would acknowledge keys that its original needs. |
| Where is a member? | The core says so; each edge claims its outboxes | Claims, which need no roster and no batch of a new core. The dates of two nodes' claims compare only roughly, so all are kept, and the core's close of the loser settles it. |
| What if a route breaks? | A new link epoch; retransmission | Retransmission. An epoch repeats keys for a whole peer, and does not repair a lost conditional request. |
| What does an acknowledgement wait for? | The recipients' nodes; the report | The nodes. A report can take 14 s, and a replay of that much costs every device. If the merging node is lost, so is its report, and the sender switches at its deadline. |
| Two nodes lose only each other | Fall back to the leader's router; tunnel | A byte tunnel through any third node, so the router has one kind of neighbour. |

## Each change's gain

Simulation, a call of 143 senders on a server of three nodes and one of one, three runs each (`TestFailoverMakesNoSenderRepeatItsKeys` without its further nodes):

| | Relay | Router |
| --- | --- | --- |
| Key bytes on the leader's link while the call fills | 1,459,000 | 940 to 1,252 |
| Bundles that devices repeat after the leader's power loss | 214 | 0 |
| `TestKeysThatAreDrawnDuringASlowFailoverArriveInTime` | Missing keys | Passes |

`BenchmarkRouter` splits a bundle for 480 members over five nodes and decodes the parts again in 48 µs on one core, and 18 to 20 µs on three, with `GOGC=2000`. The relay's
benchmark, which decoded no part, took 27 to 58 µs, and held one mutex for all of it.

On real processes the router gains no speed while nothing fails. Six servers, the first of five nodes, with 5,000 devices and a hall of 400 under churn, on 11 shared cores, alternately:

| | Relay | Router |
| --- | --- | --- |
| The leader's CPU time, s | 9.7, 8.3, 10.4 | 8.5, 8.2, 8.6 |
| All five nodes, s | 29.3, 24.8, 31.4 | 32.5, 31.1, 32.8 |
| Hall join p99, ms | 152, 138, 255 | 147, 144, 123 |

The nodes together use about an eighth more, probably because payloads for one peer no longer merge and every pair of nodes has streams. Three idle nodes used 0.140 and 0.154 cores, in one run each.

## Wrong guesses and traps

- **"A key for a device that has moved is repaired by its conditional request."** The answer can reach the splitting node before the new claim does, and then goes to the old outbox.
  Keys for a detached outbox are therefore also held for 3 s as a copy.
- **"The handshake code can be shared as it is."** It signs a proof against any instance but its own. The key network has other IDs than the run, so a peer could have had it
  sign the run's end. It now signs none.
- **"Silence means a lost node."** On a link of 64 kbit/s an answer is seconds late. A suspect link is replaced only if it is still silent when the new handshake, which waits in the same queue, has ended.
- **"A tunnel can stay."** A node that started before another reached it through a third, for good. When that third was the paused leader, a node that only serves devices heard of the successor
  after 2 s, and closed its connections: in 2 of 12 runs on real processes, and in 0 of 12 since a tunnel closes once the direct path works.
- **"A key was lost"**, when a test with fsyncs of 2.5 s failed. Overlapping commits had queued behind each other, so renewals were 5 to 7.6 s old, and no sender could encrypt for that server.
  Commits now overlap only after one of under 500 ms. That took the test from 23 failures in 60 to 0 in 40.
- **One window for each node** would put the initial 32 KiB into a slow path once for each node, ahead of the events. The fixed sizes are divided by the node count, down to 4 KiB,
  so beyond eight nodes their sum exceeds one link's.

## Not done

A key link is never relayed. Across a cut path keys take the leader's relayed link, and wait for it during a failover, as confirmations do. They are retained meanwhile.
