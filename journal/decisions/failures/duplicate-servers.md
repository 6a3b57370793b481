# Two copies of one server

## Problem

A server was moved, and its old machine booted again with the same key. Both copies reported ready and took each link from each
other. The old copy read the live memberships from the mirrors, saw no device, and committed their leaves after its grace period.

A fix has three constraints. A restarted, restored or wiped server must take over from a dead one with no added wait. The nodes of one
server change leader, and a deposed leader can outlive the election. And one peer must not be able to stop a server with a false statement.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| The latest start wins | The old machine starts last. |
| The longest log wins | The old copy catches up from the mirrors in one round trip. |
| A peer keeps the open link until it is silent | Every recovery from a power loss waits for that silence. If both copies start together, the peers split. |
| A server dials its own address | Many machines resolve their own name to loopback, or cannot reach their own public address. |
| A peer accepts the new instance, and then probes the address | Chosen. |

The directory's address already defines which machine is the server. If the replaced instance still answers there, it signs a statement
against the other, and the peer passes that on. Only a live holder of the key can sign, so neither a takeover nor a lying peer stops anybody.
The signer also learns of the copy, which matters because Prometheus scrapes the new machine and not the old one.

The stop lasts until a restart. A copy that retried would take over whenever the real server restarts.

## Costs and limits

- The real server loses each link once or twice before the copy stops. In the end-to-end test no frame is withheld and nobody leaves a roster.
- A takeover of an open link costs each peer one more handshake, off the critical path.
- A copy from an earlier release ignores the proof, and a server without peers is never compared with anything.

## A standby beside the returning site

A standby was restored from the mirrors while its site was down. The site returned, answered at the directory's first address, and stopped the live standby.

The copy whose log was restored later now goes on. The objection to the longest log was that the old copy catches up in one round trip. So a peer asks the instance on the open
link before it admits another, and the old copy gets no link to catch up through.

| Compared | Result |
| --- | --- |
| The depth of the log | My first version. A clone of a running machine begins a deeper segment than the original's, and would have stopped it. |
| The depth in each hello | A standby's links come up before its restore, when its log is empty. So the open link's instance compares for itself. |
| The number of restores, by the gaps in depth | My second version. A copy from a rehearsal with `accept-loss` stopped the live server as soon as it reached a peer. |
| Only the restores that a mirror has acknowledged in this run | Rejected by reasoning. A restarting server would rank below an equal copy that holds the links. |
| That number, stored | Chosen. Equal copies still go by the address. |

A restart within 1.75 s of a power loss waits 250 ms and two round trips for the dead link's answer. A rehearsal's copy that reaches a mirror while the real server is down is a takeover, and then counts as the newer.
