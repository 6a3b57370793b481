# The order of WatchEvents

## Problem

A backend that was down missed whole stays, and none saw moderation. A cursor needs one order over all rooms.

## Options

| Order | Why not |
| --- | --- |
| The streams' positions | The cursor would have a number for each room, origin and restart, and finding the next event would scan them all |
| The mirrored log | It lacks other servers' stays. Each erasure and retention sweep also rewrites it, which would invalidate every cursor |
| Raft's log | A server of one node has none, and it is truncated after a snapshot |
| A second log with the events | It doubles the writes, and retention and erasure would have to find each copy |
| An index from a number to an event's key | Chosen |

Only the last was built. The index has no content, so an erasure needs no change: the reader finds the event gone, and refuses the cursor there.
A cursor at the head stays valid. The index starts with the first call, so a server without a backend writes none.

Control events are numbered when the graph accepts them, and not when they are stored. Otherwise a hostile server's unauthorised ban would reach the backend as a ban.

## Cost for joins

`BenchmarkJoinRate` with one server, alternately, on 11 cores of a busy machine, in joins a second:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before room lists and the index | 6,189 | 6,835 | 7,801 |
| With them, before any `WatchEvents` | 8,479 | 7,176 | 6,990 |
| With the index on | 7,900 | 6,880 | 7,724 |

The runs vary by more than the versions do, so this shows only that the cost is not large. A join writes one more row, under an ascending key.
