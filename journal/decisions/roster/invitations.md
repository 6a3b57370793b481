# Room lists, invitations and rings

## Problem

An invite is a control event, and only the room's servers hold the graph. So an invitee on another server never heard of it. The store knew each
local user's joined rooms by hash, but a name or a level needed the room's graph.

## Listing

| Option | Result |
| --- | --- |
| Load each room | Not built. A load starts an exchange with the room's peers, and keeps the room for a minute |
| One row for each user and room | Not built. A rename would write a row for every member |
| One row for each room, with its name and the local levels | Chosen. Two point reads for each room, on the watcher's goroutine |

[Performance](../../../docs/performance.md#other-operations) has the figures. Call sizes reach the watchers twice a second, so a join wakes none.
Rooms of release 0.3 have no row. The first version loaded them on the event loop, one at a time. They are now resolved from the store outside it, once.

## Reaching the invitee's server

| Option | Why not |
| --- | --- |
| It bootstraps the room | Any stranger could make it store a graph, and nothing pushes a withdrawal to a server outside the room |
| Every server of the room vouches for the invite | One that is cut off keeps a withdrawn invite listed |
| A queue of messages with acknowledgements | A restored disk on either side loses them for good |
| The inviter's server owns a set, and sweeps it on each link | Chosen |

A change is a sweep of one key, so one message serves both. The set derives from the resolved state, so a replay of the mirrors restores it and
no new log record was needed. Its cost is that each new link repeats every open invitation, 128 for each round trip. A digest would save that, and was not built.

The inviter's server can be cut off, or leave the room. So whoever ends an invite also closes it by its event ID. One case remains: an invite that a
concurrent demotion revokes after its server has left. No event ends it, so it stays listed until it is declined.

## Rings

A ring was first to be kept in memory. A failover would then lose it, or lose its answer and ring again. It is now a notice with an end on the
elapsed clock. Links carry the remaining time, less the age of the frame. The elapsed clock is a lower bound, which is the wrong side for an expiry:
a ring resumed after a reboot that no peer had measured. Such a start now deletes its open rings.

`ring_until` is compared once, by the caller's server. In the simulation a server that was 5 minutes behind rang for the limit of 2 minutes
instead of 8 s. `RingUser` and the CLI therefore take a duration.

## Floods

Refusing invites would break programs of release 0.3, so only the notices are limited. A limit of 100 for each inviter was the first guess. It would
silently hide a clerk's invitations to 150 committees, so it is 1,000. Counting by a scan was quadratic, and three counter rows replaced it.

## Found on the way

- A load attaches stored events without reporting their changes. After a crash between the two, the row of a banned member stayed "joined".
  Such events are now marked until their attachment is observed.
- A resolution summarises its changes beyond 4,096, which would have left most of a demoted flooder's invitations listed. Local invites are now always reported.
- The first key prefixes were upper-case letters, which a node's snapshot omits.

## A ring that an old invite stopped

The independent check saw a failover of the caller's server silence a ring. The comparison of idle rooms gave the invitee's server, which had once been in the room, an earlier invite and its end, and any ended invite stopped the user's rings.
It no longer does while another server has announced an open invite to that room (`TestEndOfAnEarlierInviteStopsNoRing`).
