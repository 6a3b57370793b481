# Nodes that only serve devices, and the leader's share

## The problem

A node holds about 18,000 devices, and a server had at most seven, each of which stored everything and slowed each commit. The leader also took an equal share of the devices, so its
loss moved the most devices just when the core was away.

## How such a node joins

| Option | Why not, or why |
| --- | --- |
| A Raft learner | It would get the log, and need a disk. |
| A list in the replicated state | Each start and stop would be a commit, and would need a leader. |
| It registers with every voter, in memory | Chosen. A new leader knows it already, and nothing is left to remove. A lost node is forgotten after 5 minutes, so only monitoring remembers it. |

The setting is explicit. Inferring it from an `address` that `addresses` lacks would turn a typing error into a lost vote.

## Copies of leases

Each keep-alive was copied to every edge, because any may lead next. Only voters can. A keep-alive now goes to the voters and to its own edge: with five voters
and five other nodes 5.5 copies on average instead of 10, and at most 6 however many nodes are added. These are counts from the rule, not timings.
The start and end of a lease still go to all, since a device may resume anywhere while no node leads.

Two cases nearly lost a device's own time: a move to such a node, where the resume may precede the attachment by a batch, and a session that is dormant after a takeover, which the core does not know.

## Steering devices away from the leader

| Option | Result |
| --- | --- |
| Omit the leader from `node_urls` | A first dial uses the configured URL, so it changes nothing for new devices. |
| Close settled connections slowly | Not built. A device that has stopped reading does not dial again, and would lose its lease (P6). |
| Refuse with a plain `UNAVAILABLE`, once for each device | Built first. The SDKs space their dials, so the join took 616 ms in the simulation, at a round trip of 10 ms. The leader also had to remember whom it had refused. |
| A redirect that the device offers to follow on its first connection | Chosen. The same join takes under 200 ms, the leader keeps no state, and it names the other nodes. |

The leader redirects only from 1,000 devices on, and not while any node is lost or nearly full, so a small server and a failover never pay for it.
The packet floor of an edge was an equal share of the memberships. It now follows the edge's own sessions, or the followers' floors would have been too low.

With 8,000 devices on three voters and one further node, at a device round trip of 20 ms, and a pause of the leader:

| | Even shares, three runs | Redirects, two runs |
| --- | --- | --- |
| Keep-alives that the leader handled | 5,413 to 5,419 | 2,824 and 2,830 |
| Join p99 before the pause, ms | 129 to 139 | 242; the other run's generator lagged |
| Join p50 from the pause on, ms | 410 and 453 | 207 |
| Join p99 from the pause on, ms | 2,327 and 2,343 | 2,310 |

The last two rows omit one run of each, which a [tunnel through the leader](../keys/leaderless-keys.md#wrong-guesses-and-traps) spoiled, and a third run with redirects did not end in its time.
So the redirect costs a large server's p99 about 110 ms at all times, and halves the median of a failover. The leader's CPU time hardly changed at this size.
