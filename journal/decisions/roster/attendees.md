# Attendees write no control event

**Problem.** Each user who joined a call also joined the room, for good. A server's first join fetched all of those events, and a server's 49,153rd user was refused.

All figures are a third server's first join until it decrypts, with real processes and real TCP: 3.3 Mbit/s, a round trip of 40 ms and a drop-tail queue of 100 ms. The
machine was shared. `TestFirstJoinOfAServerAfterManyPastAttendees` repeats it in the simulation, where it takes 0.16 s with attendees.

| Room | Time |
| --- | --- |
| 15,000 past members, release 0.3 | 16.8, 19.0 and 18.4 s |
| The same, with packed pages | 12.5, 11.8 and 11.3 s |
| The same, with pages of 2 MiB too | 9.2, 7.9 and 7.6 s |
| The same, with a fetch timeout of 4 s instead of 2 s too | 7.7 and 8.9 s. No gain, so it was not kept |
| 15,000 past attendees | 0.12 s, one run |
| 200,000 past attendees | 0.12 s, one run. Nobody was refused, and their own joins stayed at a median of 0.07 to 0.08 s |

The old and new runs followed each other in blocks, and did not alternate.

## The rule

An attendee's entry is shown by the resolved state alone: its server user is joined, and the room is public, or the lock lists it, or it is invited.

| Option | Result |
| --- | --- |
| An entry's control parents authorise it | Rejected. Earlier, concurrent and backdated entries name the same parents, and an honest rejoin names the lock |
| A leave for each attendee that hangs up | Rejected. It doubles the graph |
| A kick also writes a `CallRemoval`, so that a later invite revives no entry | Not needed. An attendee has "only invites", and a kick ends that for good |
| A promotion in a locked room includes an invite | Not needed. A lock authorises the join of a user whom it lists, which also makes `JoinRoom` work for one |
| An invited user stays an attendee | Only if it is in the call already. Otherwise it accepts the invite, so invite-only rooms behave as in version 3 |

- For automatic rejoins, an attendee's member event is that of its server user. So the rules of [a series](../../bugs/memberships/rejoin-invariant.md) needed no change.
- A lock waits for the other servers' entries after a load or a bootstrap. Without that, a moderator who entered the room and locked it dropped every remote attendee.
- A lock first had hashes of 8 bytes, and fitted 23,677 attendees of 100 servers, which is less than a full call of 24,000. They now have 49 bits. Only moderators and operators
  see the salt, and both can admit a user anyway. Without it, a chosen ID matches with a chance of 1 in 2^34.
- The marker of a server's entry named the first attendee in the mirrored log, beyond the reach of an erasure. It now names the server user.
- The room limit bounds memberships. Charging an attended room would need a stored row for each attendee, which is what this design removes.

## What remains

- A lock and an end of the call take 7 and 8 bytes for each attendee, for good. A year of weekly locks of 2,000 is 730 KB, or 1.8 s on that link by calculation.
- A departure from before a failover, or a fetched one, is dated by its origin's wall clock; see [the review](../checking/review-of-room-version-4.md).
- A server cannot tell a past attendee from a misspelt ID without reading the history. So a kick of either succeeds, and reports an unknown user.
  A prototype refused the kick if the index of users had no event in the room, and the room's history was complete. It failed `TestKickRefusesTheDelayedFirstJoinOfAnAttendee`:
  a user whose first join is in transit has no event either, and the kick must end that join. It was not kept.

## Rooms with a history of members

Their joins are parents of later events, so none can be pruned, and admitting a user before the graph is complete could miss a ban. So only the transfer can shrink.

- **Packing.** A join took about 280 bytes of a page, of which the 64 of its signature are random. Its parents and predecessor are hashes that the receiver can compute. With references for those, and DEFLATE, it takes 78 bytes.
- **Wrong guess:** that this alone would give the floor of 2.7 s. Verification took only 60 ms a page. But each page of 145 KB took 0.7 s instead of 0.35 s, and the next request up to 0.5 s more,
  probably because a burst loses its tail in the short queue. Fewer and larger pages recovered about half of that.

The time is still proportional to the members: about 15,000 fit P5's 10 s on that link, and only if both servers are upgraded. Dropping the signatures would need another store format, since a server must serve them again.
