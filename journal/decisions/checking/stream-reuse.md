# Stream digests and stream reuse

Two findings of the [security review](security-review.md). A stream's digest was the sum of its event
IDs, which a generalised birthday search can collide. Each run of a server added up to two streams to a
room, and at 2,000 the server could no longer write there.

## The digest

None of the rejected options was built, so their costs are estimates.

| Option | Result |
| --- | --- |
| LtHash or MuHash | Order-independent, but 2 KiB or 384 bytes for each stream, written with each event |
| An elliptic-curve multiset hash | 32 bytes, but a hash to the curve and a point encoding for each event, under the mutex |
| A SHA-256 chain in the order of sequence number and ID | Chosen. One hash of 64 bytes for each event |

The chain's price is that a second event under one number invalidates it. It is then computed again from
the store, 25 ms in each tick, and the mark has no digest meanwhile. The same path migrates the positions
of store format 1. The two digests cannot be compared, so the link protocol became version 2.

## The number of streams

| Option | Result |
| --- | --- |
| A higher limit | Summaries grow with it, and a crash loop still gets there |
| Continue the last stream once the mirrors confirm the disk | Unsound: a peer can get an event before any mirror does. It also does nothing while the mirrors are down |
| Replace old marks with one digest | A mismatch needs the whole list, and memory still grows with each run |
| Continue the oldest stream | A restored disk would make the same choice as the run that it forgot |
| From 64 streams of a class on, continue a random one | Chosen. A room below 64 behaves as before |

Reuse lets an honest server fork a stream after a rollback, so equal sequence numbers no longer show that
a peer has the origin's events. A renewal now needs equal digests in the streams of earlier runs. The
receiver extends the stated digest with each push, and a checkpoint carries its own. In exchange, a control
stream of an earlier run may be ahead of the stated mark, as that of the present run always could.

## Checks

- Without the digest comparison, `TestRollbackThatForksAContinuedStreamRevivesNobody` showed a member
  again after its leave, and kept a forgotten join on the roster.
- It also fails without `scheduleAudit`: two servers alone never compare again, so the fork stays.
- With `ReuseThreshold` set to 1, so that every restart continues a stream, seeds 1 to 120 of both the
  random and the multi-disk schedules passed.
- A mistake on the way: recording a parent that was taken out of order made it no longer new when its
  stream reached it. `TestAnyDeliveryOrderGivesTheSameStateAndRoster` caught that.
