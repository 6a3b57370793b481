# Lapsed leases while no leader lasts

**Problem.** A leave needs a commit, and only a leader has links. When each new leader was lost before its first commit, a silent device stayed for 33 s in a series of 15 s, and up to 55 s in a longer one (P2).

**Invariant.** A member is hidden on every roster within 30 s of its last keep-alive while a majority of its server's nodes is up, with or without a leader. Hiding records no leave, so a later renewal shows it again.

**Mechanism.** The nodes already exchange keep-alives while no leader replicates them. A lease has *lapsed* once none has had one for 25 s, and a leader on that node would continue the leases. After an outage it would not, so nothing lapses then (P6).
Each node omits such a member from its own devices' rosters, and reports it to each other server of its room on a connection of its own. That server hides it only if the origin's renewals have stopped.

| Option | Result, by reasoning |
| --- | --- |
| Peers hide a member by themselves | They cannot tell which one is silent, and hiding all breaks P8. |
| Send the report on the key links | Those end at any node of the peer, and a roster changes only in its core. |
| Let the next core's roster replace the edge's omission | That core lists the member for the 500 ms in which it awaits keep-alives, so devices would add it again. The edge keeps the entry aside until a core states a running lease, or its end. |
| One node reports for all | That needs an election. Three reports for each peer cost three handshakes, and only in this case. |

**Relays.** The report first needed a direct path, and a peer behind a relay listed the member for 33 s in the same test. A node without a leader has no link on which to search for a relay, so after 0.5 s without
an answer it tries each third server, spread over 1 s. An unreachable peer thus costs one handshake with each server, at most every 15 s if the dials time out, and only while a member has lapsed.

## Beside release 0.3

That release refuses the report. Before an entry's expiry it removes a member only for a signed leave, or for a renewal or checkpoint that follows all of the origin's events. A node without a commit may
sign no leave, since the next leader could continue that membership or reuse the sequence number. Nor can it state where the log ends. So such a peer hides the member 35 s after the last renewal, as it does beside an origin of its own release.

This was first listed as a limit, but it only follows from the design. A silence of 25 s has ended P6's protection, so the next leader need not continue the membership. A leave on a stream of its own reuses no number, and a
majority of nodes can store it without a leader, since it contradicts no other write. That is not built, and the issue [ended with that release](../interfaces/end-of-release-0.3.md).

These are all the ways in which release 0.3 hides one member of a live server, by its code. None was tried.

| Way | What stands against it |
| --- | --- |
| A signed leave | It is final, so every later leader must honour it. It needs a second replicated log beside Raft, or the leader takes the peer's copy as evidence of a lost disk. |
| A checkpoint without the member | It applies only while the peer lacks some of the origin's events, so the node would have to name events that do not exist. |
| A partial renewal that hides it | It must cover exactly the peer's events, and it confirms all other members for keys. A node without a commit may lack a leave (P4). |
| Any of them | It needs a link, which replaces that of a leader elected meanwhile, just when the server is recovering. |

So a fix is possible, but it adds a write path outside Raft for a mixed federation in a series of failovers of over 10 s.
