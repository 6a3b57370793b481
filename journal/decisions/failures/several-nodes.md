Superseded in part by [leaderless-keys](../keys/leaderless-keys.md). Keys no longer pass the leader, so the relay described here is gone.

# A server of several nodes

## Problem

A server was one process. When its machine died, all its users were muted after 14 s, until a person moved it. Its open files
also capped it at 18,000 devices here, while the busiest server of the first deployment has about 47,000.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the seam? | The store. A leader gets a view whose `Sync` is a quorum, and every commit without writes calls `Confirm`. The mirror holder writes to the store too, and needed no change. | An interface around the core's committer: the mirror's writes would have needed a second path. |
| How is a discarded write undone? | It never reaches Pebble. A B-tree of uncommitted rows is merged into the two read functions. | Pebble's indexed batch: background loads read concurrently, which it does not allow. Rebuilding a deposed leader from a snapshot: a whole copy for each election. |
| Where is the Raft log? | In the same Pebble database, so one fsync covers the entry, the vote and the applied position. | A second database: two fsyncs, and an order between them to get right. |
| How is a snapshot installed? | As tables, with one `IngestAndExcise`. A crash leaves the old rows or the new. | Deleting and rewriting in batches, which needs a state for "half installed". |
| Who adds a node? | The leader, for any node that holds the key file and reports. A new ID at a known address replaces the old one. | Commands for adding and replacing: a wiped node would wait for a person. |
| What does a starting node trust? | Nothing, until a majority that excludes it has reported. It takes their term and the length of their longest log. | Dropping only votes, as first planned. A paused leader that wakes then gets its quorum from the rolled-back node, with no election at all. The model and `TestRolledBackNodeDoesNotReviveDeposedLeader` have this case. |
| A rollback under a live leader? | Each append and heartbeat names the last entry that the follower acknowledged. One that lacks it says so, and is removed and added again. | A new ID at once: with a second node down, the group could then never elect. Without the check the library panics: "tocommit(8) is out of range". |
| Who tells the nodes of keep-alives? | The core, [with each commit](lease-handover.md). | Each edge to each voter: a stream for every pair, and a restarted node would lack the silent devices, which are the ones that matter. |
| How do keys reach their edge? | A relay splits each bundle by edge, and holds the keys of a lost edge until its devices attach elsewhere. | Passing every payload to all edges and intersecting their reports: each edge would hold two thirds of the small bundles for 10 s, for recipients that never come. |

The rejected options were reasoned about, not built.

## Results

One machine of 32 cores, shared with other load (load average 20 to 90), so the times are noisy.

About 14,000 devices on the busiest of three servers, 120 joins a second, three runs each in alternation:

| Nodes | Join acknowledged, median | Cores of the server | Of the leader | Device writes a second |
| --- | --- | --- | --- | --- |
| 1 | 72.7, 69.1, 66.0 ms | 1.2 | 1.2 | 11,000 to 12,600 |
| 3 | 71.2, 69.6, 66.0 ms | 1.9 to 2.3 | 0.9 to 1.0 | 10,600 to 11,900 |
| 5 | 67.6, 66.6, 70.7 ms | 2.6 to 2.8 | 0.9 to 1.0 | 10,400 to 11,400 |

The median from a join to its first decryption falls between two modes in this mix, and ranged from 16 to 58 ms at every size. A follower
costs 0.4 to 0.6 cores. I did not search for the capacity. The leader keeps the event loop, the links and every key, so it is what more nodes do not relieve.

| Devices, rooms, nodes | From the election to readiness | Note |
| --- | --- | --- |
| 2,400, 475, 3 | 0.08 to 0.13 s | |
| 25,000, 4,350, 3 | 1.2 to 1.6 s | One of two runs broke P3 and P8 after a pause of the leader. Its generator lagged by up to 3.2 s, and it had none of the later fixes |
| 47,000, 7,700, 5 | 1.9 to 2.1 s | No violation in two runs with three failovers, at 22,700 device writes a second. The slowest join took 6.5 s, and 6.4 s in a hall of 600 |

The election adds about 1.2 s. With Raft's random timeout alone it took up to 1.9 s; now the node with the longest log campaigns at once. The load is
3.9 CPU seconds at 47,000 devices, four fifths of it reading and decoding rows, and shares the cores with the lost node's TLS handshakes.

## Wrong guesses

Random schedules and the first run on real processes found these. Each has a test that fails without its fix.

- **"A new leader can wait for its peers, as after a restart."** With one peer down it waited 2 s, and then removed that peer's members long
  before their TTL. It now inherits the entries and their dates from its own edge. With 2,500 devices and every peer up, the time from
  the election to readiness fell from 0.38 to 0.44 s to about 0.1 s.
- **"The grace period is harmless after a failover."** It delayed a due leave by up to 9 s on top of the election, against P2's margin of 10 s.
- **"Resuming a session at the new core is invisible to its device."** A device that had its roster but no receipt repeated its `Join`. The
  core, which had attached nothing yet, sent no detachment, and the edge kept the old outbox and sent no snapshot. One device of 7,650 was
  deaf for 48 s, which made all 1,274 violations of that run.
- **"The keep-alive times that the nodes have are complete."** A device sends keep-alives to a paused node until its silence timeout, and one
  that then vanished got its leave 14.6 s after the last. A lost node now extends its devices' leases by 3.5 s. And a join 66 ms before the leader's
  end had no time at all, so its member was unlisted until a peer answered. An unknown membership now counts from the last full renewal.
- **"2 s is enough for a mirror."** A mirror that fails over is connected by P8, and answers after up to 4 s.
- **"A device whose resume is refused will try again."** One that reached an edge between two leaders and then fell silent got its leave 9 s later. The edge
  now passes such resumes on. That fix then threw out users who had restarted their app meanwhile, because the old resume's age made its
  decision look recent. The edge now adds the time for which it held it.
- **"A refused resume is repeated, unless the device falls silent."** One that stopped reading missed the refusal, and went on sending keep-alives on a
  session without a membership (seed 9300717). An edge now holds a `Join` for the next leader, which also spares the device a retry.
- **"An edge knows whether it is alone."** Between two leaders it had no link, took itself for the only edge, and would have reported the other
  edges' members as absent. I saw this in the code; it is now a setting.
- **"After the guard's timeout, a replay of the mirrors is all that is needed."** That election breaks Raft's premise that a leader has every
  committed entry. The library acknowledges a follower's committed prefix without comparing it, so the former leader returned, kept other rows,
  and reported ready. It now starts again from a copy. The election could also reuse a forgotten term, and now skips at least 2^20 terms. And the
  followers of such a leader stayed verified, so its successor skipped the replay.
- **"Reports die with their leader."** An edge keeps those that it owes, and each relay numbered its parts from 1, so an old report could confirm
  a new bundle of the same sender. The numbers now start at random.
- **"Losing a follower does not touch the links."** A peer's link may pass through it, and is then silent for 3 s. Receipts said unmirrored after 2 s.

## Limits that remain

- A bare majority that restarts waits 8 s for the other nodes, and then up to 4 s for [a server that is down](lease-handover.md#a-bare-majority-that-restarts). The checker expects 10 s, and
  takes a majority that may be lost for one that is. Schedules with such overlaps are therefore judged only by the rules that do not depend
  on when a server is up.
- A device that has stopped reading cannot dial another node when its own is lost, and its keep-alives reach nobody. It loses its lease and rejoins.
  To the other nodes it is a device that vanished, which P2 removes. Only a second, idle connection for every device could tell them apart, at twice the sockets.
