# Retention and erasure

## Problem

Nothing was ever deleted. Streams are gapless and hash-chained, a tombstone keeps each leave final, and the mirror log was append-only, so
every part of the design assumed that history stays. Each operator must be able to choose a period, an erasure removes single stays from the middle of a
stream, and neither may revive a member or keep two servers from converging.

## Deleting from a stream

The first three options were rejected by reasoning, and not built.

| Option | Result |
| --- | --- |
| A floor below which a stream is gone | One device that stays for months pins everything behind it. It cannot erase. |
| A stub with the ID for each deleted event | It keeps the hash chain, but disk use never levels off. |
| Ranges, each with the digest at its end | The sweep must hash the stream again. Only the last digest is ever used. |
| Ranges, and one anchor: the digest at the time of the deletion | Chosen. A stream has about one range for each stay that outlives its neighbours. |

The hard part is who may say that a range is gone, since a false range can hide a leave. The origin may. But a server that enters a room needs the
streams of servers that left it, which only third servers have, and a server that leaves a room keeps entries whose leaves it never sees. One mechanism
covers both: a provisional range, which is undone when the origin next states its marks. The first design had no answer for the second case, in
which display names would have stayed for ever.

A stay is deleted whole, and a reader gets all of an origin's ranges at once. Otherwise a join from an earlier run, fetched from a server with a longer
period, could arrive after the range that held its leave. For the same reason the sweep reads all of an origin's events in a room before it deletes a leave,
and trusts no timestamp order.

At first a reader took only the ranges that it lacked. It then kept a join and a range in place of its leave, and gave that join to an origin that had lost its disk and its
mirrors. 4 of 300 random histories showed the ghost. The reader now takes all of the origin's ranges, and keeps the events that it has. 600 histories then passed.

A fork below an anchor cannot be settled by taking the union. The auditing server sends the origin its live entries, fetches the origin's events, and takes its digest.

## Compacting the mirror log

| Option | Result |
| --- | --- |
| Rewrite records in place | The index is the nonce. Not built. |
| Truncate a prefix | Control events must stay, and the first release's mirrors could not follow. Not built. |
| Filter the closed segments into a snapshot segment | Chosen. It keeps the replay order, needs no knowledge of the engine's state, and is an ordinary segment to an old mirror. |

The snapshot goes out in chunks of 64 KiB on the live lane. In the test with a round trip of 40 ms, no receipt takes more than two round trips during a compaction.
A cycle costs the whole retained log, so cycles are a sixteenth of the period apart.

## Removing the bytes

Deleting a row leaves it in tables, in recycled write-ahead logs and in a node's replicated log. Turning off log recycling would cost every fsync, so only a purge suspends it.
Each step is needed. With one of them disabled, the end-to-end test finds the erased name:

| Without | The name is in |
| --- | --- |
| The removal of old write-ahead logs | A recycled log |
| The compaction of tables | A table |
| The truncation of the replicated log | A table of a node |
| The compaction of the mirror log | The store of a wiped server, during its replay. The soak's tables also grow by 70 KB a day. |

## Two faults of the first version

- The sweep deleted a stay's Expiry, which is the only evidence that a call was ended after the device's lease fired. A computer that woke after the period then
  rejoined that call by itself. Keeping every Expiry would make the disk grow with each closed tab. Instead, a membership that the server does not know
  ends for good if its device has been silent for the shortest period, one day.
- A running stay that was older than the period lost its join if it ended between the sweep's scan and the deletion. The sweep now notes which stays are live before it reads their events.

## Measured

On a shared machine with other load.

| Figure | Result |
| --- | --- |
| Table bytes of three servers with periods of 2, 3 and 4 days, at 80 stays a day, on day 6 and day 17 | 348,262 and 348,939; 396,294 and 397,811; 445,076 and 445,706 |
| Disk for one stay, from 10,000 | 0.61 KB of events, 0.89 KB of log |
| An erasure among those 10,000 stays on four servers, until all have confirmed | 5.4 s |

## Known limits

- A stay that shares a sequence number with another, after a fork, is deleted only together with it. An erasure of just one of them is never confirmed.
- A peer on the first release cannot take a digest from an anchor, so a fork below one freezes that origin's members there.
- A tombstone of about 80 bytes remains for each erased stay, each leave without a join, and each stay that spans runs of an origin that is absent at the sweep.
