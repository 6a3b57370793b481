# An erasure was confirmed while a follower's files had the stays

**Found by** a model tester, as a lead. The developers reproduced it on three real nodes, with 0.7 s added to each fsync of one follower.

**How it showed.** `user erase` exited 0 after 1.8 s, and the follower's write-ahead log had the display name (D5, D6).

**Cause.** The leader waited only for its own purge.

**Fix.** Each node reports the purge request that it has served. The leader confirms once every member has served the latest one. The same run took 11.7 s, and no file of the follower had the name.

**Cost.** A new field in the nodes' reports, and about 2 s for each erasure. A server does not confirm while one of its nodes is down or runs release 0.2. It logs those nodes, and goes on deleting.

A mirror's copy of the log had [the same gap](erasure-confirmed-before-mirror-purge.md).

**Test.** `TestErasureIsConfirmedOnlyAfterEveryNodesPurge`. It hung until its fsyncs took no time: virtual time stops while a write waits for the mutex under which Pebble rotates its log.
