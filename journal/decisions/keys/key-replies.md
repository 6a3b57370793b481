# The members' replies to a joiner

## Problem

Every sender answers a join with its current key, and often its pending one. Between servers each was a message of about 160 bytes that repeated the room ID and the sender's full ID. From about 200 replies on
they exceeded the 32 KiB to which a link's window returns after 300 ms of quiet, so a join took one more round trip.

## Changes

1. **One header for each recipient.** A queue merges the replies between two flushes, and names each sender by 8 bytes of its ID, so a reply has about 60 bytes. The receiver looks that prefix up among the writing
   server's members only: a user can make two of its own IDs collide, and that must not look like a forgery by another server.
2. **A link remembers for 3 minutes that it has carried a burst of keys without delay**, and keeps 128 KiB for that lane. The first probe that shows delay ends this.

1,000 senders on two servers with a round trip of 40 ms, 56 joins under churn, simulated, one run each:

| Variant | Join p50, ms | Slowest, ms |
| --- | --- | --- |
| Neither | 158 | 198 |
| Merged replies | 129 | 169 |
| And the remembered window | 129 | 162 |

The window matters from about 600 replies on. In `TestQuietLinkRemembersItsCapacityForKeys`, 96 KiB after 2 minutes of quiet arrive in one trip, and without the memory they do not.

Keeping the whole second window of 256 KiB for minutes failed `TestEventsPassBacklogOnCappedLink`: after a mirror's refill, a new cap of 1 Mbit/s delayed events by 2.2 s, and lower caps replaced the link.
The kept rule has that cost only on links that carry a large call, and half of it: about 1 s at 1 Mbit/s, once.

## The two timers on a join's path

60 meetings and a hall of 260 senders on 6 servers, simulated, three runs each, which agreed within 1%. The simulation's fsyncs take up to 20 ms. Packets are the largest server's.

| Variant | Cold: meetings p50, ms | Hall p50, ms | Packets | From a lobby: meetings p50, ms | Hall p50, ms | Packets |
| --- | --- | --- | --- | --- | --- | --- |
| Both timers | 157 | 206 | 95,200 | 110 | 139 | 92,500 |
| No wait of 4 ms for a new sender's key (kept) | 153 | 202 | 93,200 | 106 | 135 | 90,900 |
| No 2 ms between flushes to peers | 155 | 202 | 105,400 | 110 | 136 | 101,800 |

The wait was meant to let an entry share a write with its key. But the key needs a device round trip, or comes from a lobby and is there already. It can pay only with devices on the server's own machine, where an earlier
run without both timers had 5% more writes. The flush interval stays: without it there are 11% more packets for up to 4 ms, and no replies to merge.
