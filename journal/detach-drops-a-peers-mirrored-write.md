# `node detach` deleted a peer's mirrored write

**Found by** a model acting as tester, on real nodes, while testing [the previous change to `node detach`](detach-applies-an-uncommitted-ban.md).

**How it showed.** A server of three nodes was a peer's only mirror, and acknowledged the record of its suspension. All processes were killed before a follower learned that commit index, and only its disk survived.
After `node detach --accept-loss`, the peer restored without the suspension, in 5 of 8 runs.

**Cause.** From the first undecided entry on, `Detach` kept only the records of the server's own log. It dropped those of the logs that the server holds as a mirror.

**Fix.** `Detach` applies every write of those entries to the peers' logs, deletions included. They need no decision, because an owner pushes only what is durable on its own disk.

**Cost.** None.

**Test.** `TestDetachKeepsThePeersLogsOfUndecidedEntries`.
