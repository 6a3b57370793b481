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

## Details that the manual omits

- A restored disk without its mirrors reuses a number with a chance of 1 in 64 for each lost run. Repairing the fork takes a few seconds and a
  fetch of the stream, after which both sides keep the union.
- A renewal applies only if the receiver has every event that the origin has stated in the room, and no call event of an earlier incarnation that
  the origin lacks. Only an origin may checkpoint its own streams.
- Memberships under a partial renewal are exempt from expiry only while it is under 5 s old. Only full renewals are signed, forwarded or returned.
  When a link comes up, each side returns the other's last one, which tells a restarted server how long others still show its absent members.
- A forwarded renewal's number is seconds since the origin's start, so a forwarder gains at most 3 s by lying about its age. On a new link it
  waits 2 s, in case the same heal brings the origin's own link and a leave that the forwarder has missed.
- After a start, a server also asks the servers that have left a room for their positions, because mirrors hold no call events of other servers.
- A resident passes an entering server's join on, so that servers that enter simultaneously learn of each other.
- An origin deletes only ended stays, and each one whole, so a receiver drops its live entries in the origin's ranges. A server skips a peer's ranges
  in its own lost events, because its remaining entries have leases and get their leaves. A server that has left a room provisionally expires the
  entries whose leaves it never saw. After an audit of a stream with deletions, the origin's digest stands.
