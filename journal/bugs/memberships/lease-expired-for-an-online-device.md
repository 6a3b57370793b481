# An online device got `LEASE_EXPIRED`

**Reported by** a model acting as tester: once in a run with cuts, pauses and restarts, without a trace.

**Repeated** on real servers. Two runs with cuts during concurrent moderation had it in seven rooms. In each, a join was concurrent with a lock, which dropped it at the heal. No such device stayed in the call.
Three runs of 300 s with stops, pauses, node faults and fewer cuts had none. The first report cannot be traced, but its run had such cuts too.

**Cause.** The removal in a heal is provisional. If it takes the server's last member, the server gets no further events of the room, and `MayJoin` leaves the decision to the room's servers.
`LEASE_EXPIRED` is the only reason after which a device rejoins, so the server sends that. The rejoin is then refused as `FORBIDDEN`, with the lock as the cause.

**No bug.** No lease fired, and the lock rightly removed the user. A final reason could instead end the call of a user whom an event that this server lacks admits again. The manual now names this use of the reason.

**Test.** `TestLastMemberWhomAConcurrentLockDropsCannotRejoin`.
