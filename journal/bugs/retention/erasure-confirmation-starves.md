# Further erasures kept a server from confirming any

**Found by** a model tester, with 200 ms added to one follower's fsyncs and an erasure every 2 s. It was a regression from [an earlier fix](erasure-confirmed-before-follower-purge.md).

**How it showed.** `user erase` exited 1 after a minute, and the leader blamed a healthy node (D6).

**Cause.** The leader waited until every node had served the latest purge request, which each cycle replaced. A node's wait for its own purge, and a mirror's answer to a purge query, had the same mistake.

**Fix.** All three use a `PurgeCheck`, which any purge that began after it satisfies. Requests are random and have no order, so a follower also reports the log entry at which its last purge began.

**Rejected.** A counter in the request. Batches are not applied in the order in which they are built.

**Cost.** A new field in the nodes' reports, and one quorum round for each check.

**Test.** `TestLaterPurgeRequestsDoNotStarveACheck`.
