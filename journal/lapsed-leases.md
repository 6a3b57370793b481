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

**What remains.** The report needs a direct path, and release 0.3 refuses it. Such a server hides the member 35 s after the last renewal, as before.
