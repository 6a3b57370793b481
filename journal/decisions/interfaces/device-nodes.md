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
| A redirect that the device offers to follow on its first connection | Built second, and deleted; it is in 9645594f. The same join took under 200 ms. But a phone paid 330 ms for the second handshake, which made 149 of [212 joins over 1 s](../speed/runs-on-many-machines.md). |
| Serve the join, and then ask the device to move | Chosen: see [below](#moving-after-the-join). |

The leader steers only from 1,000 devices on, and not while any node is lost or nearly full, so a small server and a failover never pay for it.
The packet floor of an edge was an equal share of the memberships. It now follows the edge's own sessions, or the followers' floors would have been too low.

With 8,000 devices on three voters and one further node, at a device round trip of 20 ms, and a pause of the leader:

| | Even shares, three runs | Redirects, two runs |
| --- | --- | --- |
| Keep-alives that the leader handled | 5,413 to 5,419 | 2,824 and 2,830 |
| Join p99 before the pause, ms | 129 to 139 | 242; the other run's generator lagged |
| Join p50 from the pause on, ms | 410 and 453 | 207 |
| Join p99 from the pause on, ms | 2,327 and 2,343 | 2,310 |

The last two rows omit one run of each, which a [tunnel through the leader](../keys/leaderless-keys.md#wrong-guesses-and-traps) spoiled, and a third run with redirects did not end in its time.
So the redirect cost a large server's p99 about 110 ms at all times, and halved the median of a failover. The leader's CPU time hardly changed at this size.

## Moving after the join

The [protocol](../../../proto/README.md#moving-to-another-node) has the result. A move is optional, so the invariant is that the device uses its connection until the core has accepted the resume on the other one.

| Design | What was wrong with it |
| --- | --- |
| A hint in `Welcome`, and a timer in each SDK | A lobby's hint is minutes old at its join. The server now decides at the device's first keep-alive, which needs no timer and no flag in `Hello`. |
| Reuse the replacement of a silent connection | It switches when the WebSocket opens. A paused target or a refused token would cost a healthy device its connection. Not built. |
| Switch at the target's `Welcome` | Built. A follower that has just been cut off from the leader still sends one: 3 or 4 devices moved into it in each of three runs of `TestMovesSurviveTheLossOfANode`. |
| Switch at the answer, with a plain resume | Built. The cut-off node kept the abandoned resumes, and passed them on at its return. They displaced the connections in use, 1 to 7 in a run. Hence `is_move`, which an edge refuses instead of keeping. |
| Close the target after a fixed 5.5 s | A device that stops reading sees neither the answer nor the close of its old connection, and would lose its lease (P6). So the target gets keep-alives, and only a frame of the old connection ends the wait. |
| Move in calls of every size | Not built, and not measured. Another edge answers with a snapshot. In a call of over 128, no report has confirmed the keys of a join, so every sender would repeat its key. |

Three voters and one further node on 32 cores, 11,891 devices that join 1,800 meetings in 30 s, and a device round trip of 80 ms. The figures are those of the last 5,895 joins, in three alternating pairs without a violation:

| | Redirect, ea10b69d | Move, 94c12661 |
| --- | --- | --- |
| Join p50, ms | 418, 418, 418 | 418, 416, 416 |
| Join p99, ms | 750, 754, 754 | 449, 436, 438 |
| The leader's open files at the end; the other nodes have about 3,680 each | 1,115, 1,077, 1,090 | 1,011, 1,013, 1,019 |
| The leader's CPU time, s | 20.6, 20.1, 20.7 | 24.1, 23.1, 23.5 |
| Each other voter's, s | 19.0 to 19.9 | 20.3 to 21.4 |
| Delivery reports that listed an overdue device | 0, 0, 0 | 4,772, 4,300, 5,005 |

What a move still costs:

- One resume for the core, which a redirect did not need. A leader that sheds joins or is in its takeover therefore asks for none.
- A key that reaches the old outbox during the last round trip stays unacknowledged there. The device fetches it again, but that node's reports for the room wait for up to 9 s, as after any reconnection
  to another node. I expected that to be negligible. In simulated calls of 24 that gain a member every 2 s, with a sixth of the joins on the leader, 29 of 881 leaves took over 2 s to lock out (nine seeds).
  The worst of three seeds took 9.4 s, against 0.64 s without moves. P4 held. An unmute can wait 4.75 s in the same way, but none of those runs' took over 0.5 s.
  Dropping the old outbox's keys when no sender waits for them left 19 of the 881, and was not kept: most of the delays are a rotation's own key. Removing them needs the old connection to stay open for a last acknowledgement.
- A leave that the old connection had yet to report comes without its reason, since the snapshot only omits the member.
- If the target is lost just after it has passed on the resume, the device reconnects like that node's other devices. So it does if the core decides a resume after the device has given it up.
