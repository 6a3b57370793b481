# A rejoin was admitted after 8.8 s without a retry hint

**Found by** a model acting as tester, with `city-cut` on separate machines (seed 40101). Rejoins that were requested 0.1 s after the end of a lost uplink entered the roster at 8.8 s, and lacked keys and members at 10 s (P3, P5).

**Cause.** An edge shed a rejoin after 5 s in its own queue. We infer that the other seconds passed before it: one node had lost half of its CPU time to its host, and the nodes' networks were congested for 4 to 9 s.

**Fix.** In an overload, a rejoin that leaves the queue over 5 s after its device wrote it is shed. Its hint is 0.2 s.

**Cost.** Such a rejoin queues once more. One that is repeated on a new connection has a new age.

**Test.** `TestRejoinIsShedByItsAgeSinceItsDeviceWroteIt`.
