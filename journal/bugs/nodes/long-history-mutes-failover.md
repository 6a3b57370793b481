# A long history delayed a failover and muted the call

Found by a model tester, on real processes.

**How it showed.** Three servers wrote about 50,000 invites, joins, leaves, kicks and levels for 120 users to a room of version 3. After the loss of the
leader, or a restart, a join took 12 to 17 s and devices were muted. That breaks P8.

**Cause.** A load repeats the resolution of every merge. Each resolution listed all events of every key that it read, in `listRevokers`, `selectWinner` and
`isPermittedByGrant`, so a load took quadratic time: 11.7 s for a recorded graph of 49,385 events. Its cost stayed below the threshold of a snapshot.

**Fix.** Those searches need only the events that some event does not descend from. They now stop at the oldest such event, `findOldestNonAncestor`.
The recorded graph then loaded in 1.2 s. No result changes: random histories of both versions, each in two orders, gave the same states and dropped events
as the previous code after every event.

**Cost.** None in formats or results. A follower still does not preload a room of this size, so a failover includes one load, in linear time.

**Test.** `TestMergeCostIsIndependentOfKeyHistory` in `internal/room` counts steps.
