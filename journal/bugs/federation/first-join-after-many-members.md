# A server's first join was late after many past members

**Found by** a model acting as tester, on real processes.

**How it showed.** A room had 15,000 past members, and the first user of a third server joined over 3.3 Mbit/s with a round trip of 40 ms and a drop-tail queue of 100 ms. That took 8.8 to 10.2 s (P5).

**Cause.** A trace of one join of 9.4 s:

| Phase | Time | Floor |
| --- | --- | --- |
| The first page, 575 KB | 2.0 s | 1.4 s |
| The second page, while the first went to the mirrors and filled the return path | 3.4 s | 1.4 s |
| Requests, verifying and applying | 1.3 s | |
| The request failed at 6 s, and was repeated | 0.5 s | |
| The receipt waited for the mirrors, which were 4 MB behind, and was not mirrored | 2.2 s | |

On a slower link there was a further cause. Each repeated request for the room was answered with 32 KiB of the same history, unpacked and ahead of the page. At 0.25 Mbit/s that took half of the link.

**Fix.** Only the first answer has events. A page has 3.5 MiB of events instead of 2. A bootstrap's 6 s count from its last page.

| Case | Before | After |
| --- | --- | --- |
| 15,000 members at 3.3 Mbit/s, real processes | 8.7, 7.8 and 9.2 s | 8.3, 7.4 and 7.5 s. Without the last change, in turns with the old runs: 7.4, 9.1 and 7.3 s |
| 5,000 members at 0.25 Mbit/s, simulated, one run | 26.5 s, with the larger page | 18.4 s, of which the page takes 14.8 |

**Cost.** Serving such a page takes the source's event loop 0.1 s instead of 0.07 s. A server that sends pages slowly can keep a request waiting instead of failing, within its quota of control events.

**Not fixed.** [The time still grows with the members](../../../test/known-issues/first-join-fetches-past-members). In one of four simulated runs at 0.25 Mbit/s, a key of the newcomer was also missing 12 s after its join, while the link was full. That was not traced.

| Option | Why not |
| --- | --- |
| Admit the user on a partial graph | The skipped joins are the parents that give a ban its position. The source would be trusted not to hide one |
| Omit the signatures that a later event's hash covers | A server must serve them again |
| Log packed events, which would keep the mirrors in step | Release 0.4 would skip them in a restore after a rollback |
| Log the history after the server's own join | A restore in between has members in a room without a state |

**Tests.** `TestRepeatedAnswersToABootstrapCarryNoHistory` and `TestBootstrapOutlastsItsTimeoutWhilePagesArrive`.
