# A starved server refused a moderator's connections

**Found by** a model acting as tester, on real processes with plain HTTP.

**How it showed.** A server with 0.15 cores had 2,000 devices that updated without a pause, and two bans or removals a second. In three runs the slowest of those took 33.3, 16.5 and 7.3 s.
In the first two, requests were refused with status 429 after 7 s, so the restriction was not even in force.

**Cause.** A new API connection waited in two queues, and the SDK's probes of a slow request added up to four more connections.

1. In the packet budget it has 3% of the rate, which a shortage of CPU time had lowered to about 2,100 packets a second. A late dispatcher caught up only 20 ms of that share.
2. It then waited for an idle thread among the joiners, of whom one passed in each round of the scheduler. A dump had 35 waiters there, and 60 in the budget.

**Fix.** In a shortage of CPU time, API connections get 3% of the CPU time, within 3% of the packet rate that the host is known to carry. They catch up 0.5 s of their share.
Up to 30 a second skip the wait for a thread.

The first two runs with a fix of the budget alone had no refusal, which misled: a third run had six, and its dump showed the second queue.
With both fixes, two runs had none, and a new connection was answered within 1.9 and 3.0 s, against 8.3 and 7.6 s.

**Cost.** About 3% of a core for handshakes that resumes and joins could have had.

**Tests.** `TestRequestsKeepTheirShareOfAStarvedProcess` and `TestFewRequestsDoNotWaitForTheThreadsOfJoiners`.

## What remains

In those two runs, a restriction was answered as in force but unsaved, and its repetitions succeeded only after 9.7 and 20.6 s. In the second, the starved process twice closed its link to its only mirror as silent.
A link now asks the kernel before it closes, and unread data ends its silence (`TestLinkWithUnreadInputIsNotSilent`). That the reader had waited for a thread is inferred: one further run had no such close.

That run had a mirror with a tenth of a core beside 1,400 updates a second. Ten bans were in force at once and saved after 13.3 s, with no link lost. A mirror stores its log in order, and the write quorum needed that one.
P1 allows the wait, since the answer states it.

The server cannot tell a moderator from other API clients before the handshake, so more than 30 new connections a second still delay it.
