# A backlog that asked for its own growth

**Problem.** In one run of `address`, two of the 100 servers lost most of their CPU time for the first 15 s. They had not caught up 200 s later, although their machine was half idle by then.
Their rosters lacked most members, and added 3,411 who had left more than 5 s before (P3).

**Cause.** A server that reads its links 2.5 s late takes every peer for unreachable. Each of the 99 peers then forwards the renewals of the other 98 every 2 s. For each of those, and for each
summary after a stall, the server asked whether it was fetching that origin's events. That scanned every peer's offers, and found each offer's origin by a scan of all origins: about n⁴ steps for
a summary. It was 70% of the event loop in the first 8 s. A forwarded renewal also applied at any age below 35 s, so it admitted members whose leaves were waiting on the server's own links.

| Change | Effect |
| --- | --- |
| A forwarded renewal applies only within 4 s of its summary, and an older one is dropped before its signature is checked | No leaver is added (`TestServerWithABacklogAddsNoLeaverByAForwardedRenewal`), and a longer backlog now costs less |
| The offers are read once for each question, and only if an entry was excluded | n² steps at most for a summary |
| A room of over eight servers indexes them by name | Removes a factor of n from every watermark |

**Not built.** A server could ask only a few peers for forwarded renewals. Any one peer may have the latest, though, and connected servers must agree.

**Wrong guess.** I looked for the shed joins of the previous run in the packet budget. That run's machines were slow too, and the shortage that the logs name is the core.

## Later profiles of 120 servers

In `national`, each join of a new leader scanned every peer's offers for a moderator's control events: 2.2 of its loop's 6.1 s. It now skips the peers without a moderator.
Whole summaries of the call of 100 servers took 13% of the small servers' CPU time, so a room of over 32 streams compares only those that have changed. Neither gain was measured afterwards.
Announcements of bootstraps that waited for the failed server took 17% of their loops, in one store read each. That is unchanged.

## The request itself

Those changes made a forwarded renewal cheaper, and left the request. In the next run of `national`, the largest server read its links 11 to 20 s late from its failover until the burst ended 110 s later.
It listed all 119 peers as unreachable, so each sent a summary of every room with a third server every 2 s. Ninety seconds after the failover, summaries were 1.4 of its loop's 6.9 s and joins 0.6.
They also filled every peer's turn of 2 ms, which starved the few peers that had real traffic.

A server that sheds joins or is adopting its rooms now lists only the peers to which it has no link. The late renewals of the others are in its own queues.

Listing only unlinked peers at all times would be simpler, but a peer that is starting has a link and sends no renewal. Listing none while most peers are late misses the case in which only the largest are.

## The peers' turns, and a steady lag

In a later run of `national`, 1,416 of the 1,418 late keys at the start of the call of 20,000 waited for the largest server, whose own joins took 0.5 s. The bootstraps were not the cause: with free CPU time that start has a p99 of 461 ms.
The event loop's lanes took turns by task. Each of 119 peers has two short tasks for a message, and by my reading each of those waited for a finalisation and an edge's task of 2 ms. The peers' lane now keeps the loop for as long as the others
have made it wait, up to 2 ms. In `TestPeersWithShortTasksGetAsMuchTimeAsEdgesWithLongOnes`, 103 tasks of edges preceded the last peer's without that.

At a lag of 2.5 to 5 s, a server also attached and detached all rooms of each peer once a second, and published each. They now stay attached once the peer's renewals have kept arriving for 10 s. The first 10 s keep the old rule,
because the waits after a stall take an attached room for one that has caught up. Neither change was measured by itself on real processes.
The next run had the lanes' change, other fixes and more machines. That call's joins took 1.1 to 1.4 s at p99 in its first seconds, instead of 6 s.
