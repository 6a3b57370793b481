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
