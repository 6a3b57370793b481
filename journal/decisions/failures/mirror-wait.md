# Waiting for a mirror before the acknowledgement

**Problem.** An acknowledgement can follow the local fsync, or also wait until one mirror has synced the record. The
wait costs a round trip between servers. Without it, a lost disk takes the acknowledged events of its last round trip.

Commit 9bf03bd acknowledges at once. `peak`, seed 701, one run each on different sets of 46 machines, in milliseconds:

| | Wait | No wait |
| --- | --- | --- |
| Meetings: acknowledged, p50 / p99 | 70 / 130 | 18 / 52 |
| Meetings: join to decrypt, p50 / p99 | 80 / 154 | 84 / 136 |
| Town hall: acknowledged, p50 / p99 | 71 / 119 | 26 / 87 |
| Town hall: join to decrypt, p50 / p99 | 148 / 215 | 156 / 237 |
| Town hall: from the acknowledgement to other servers' rosters, p50 / p99 | 0 / 0 | 31 / 80 |

The wait delays the receipt by about 50 ms, and join to decrypt by nothing that stands out from the variation between
runs. Only the receipt waits: the roster, replication and keys start after the local fsync, and they need a round trip anyway.

Not waiting would put about 25 ms of a server's acknowledged events at risk in a healthy federation, which is an estimate of
under one event for the busiest server of `peak`, and everything since the last push when a link is slow. It would also
leave the device unable to tell.

**Chosen: wait**, for at most 2 s, and say in the receipt (`is_mirrored`) whether a mirror has the event. The last row
shows a side effect on the benchmark: it times replication from the acknowledgement, so with the wait most samples are zero.

## Spacing the pushes

Pushes are 10 ms apart, so that commits share a mirror's fsync. The chunks of a refill must not be.

| Option | Result |
| --- | --- |
| One pacer for both mirrors, skipped after a pass that sent part of a refill | The last chunk delayed the other mirror's next receipt by up to 10 ms. |
| The same, also skipped after the last chunk (commit 2449a04) | A refill switched off the other mirror's spacing: 24 or 25 pushes in 200 ms instead of 21. |
| A goroutine and a pacer for each mirror | Not built: two timers for each interval, and a directory change could hand one link to both goroutines. |
| **Chosen:** a due time for each mirror, and one timer | At most 21 pushes, and no special case in the loop. |
