# Replication by marks, and who may send a checkpoint

## The problem

A renewal is one message for all rooms, yet it may count only in rooms where the receiver has every event
of the origin. Servers also need a dead server's last events, history after a cheap entry, and agreement
when an origin signs two events under one number.

## Options

These were decided by counterexample, not by measurement.

| Option | Outcome |
| --- | --- |
| One log per origin across all rooms, with one mark per peer | Reconnection would cost one number. Rejected: a peer sees only some rooms, so it cannot tell a gap from a room that it is not in, and a third server cannot fill gaps. |
| One stream per origin and room, for both classes of events | The starting design. An entrant has all control events but no call history, so its marks are low, and each of 24 peers would send it the control graph again. |
| **Two streams per origin and room** | Chosen. Control marks are always exact, and only call streams have checkpoints. |
| The resident sends every origin's live entries | The starting design. Rejected: a malicious resident can send a join and a mark beyond its leave, and the honest origin's renewals then get keys to a departed device. Entries show only under the origin's own renewal anyway, so asking each origin costs no extra round trip. |
| A checkpoint deletes the entries that it omits | Rejected: a false checkpoint would split rosters for good. Omitted entries are only withheld until the history is complete. |
| Find equivocation through hash links, and fetch by ID | Needs a second fetch protocol. A sum of IDs per stream reuses the paged fetch. XOR was the first idea; an origin with 257 forks can cancel it by linear algebra. |
| Compare heads when a link dies | Misses equivocation and one-sided loss. One rule covers all: compare 2 s after a third server's event. |
| Forwarded renewals carry marks that they cover | Needs a copy of the marks at every renewal. Listing the shown memberships is built only when someone asks. |

## Wrong guesses

- A rolled-back server that knew no peers became ready at once, and told resuming devices that their
  memberships were over while peers still had them. It now waits out the catch-up once a peer names a
  room that it lacks (`TestServerRecoversARoomThatItsDiskNeverHad`).
- Queuing a delta and then updating the key router looked safe because a device needs 100 µs to answer.
  A preempted goroutine loses that race, and the key with it. Both now happen under the router's lock.
