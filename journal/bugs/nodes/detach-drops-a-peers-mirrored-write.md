Superseded by [the quarantine](../../decisions/failures/quarantine.md).

# `node detach` deleted a peer's mirrored write

**Found by** a model acting as tester, on real nodes, while testing [a change to `node detach`](detach-applies-an-uncommitted-ban.md).

**How it showed.** A server of three nodes was a peer's only mirror, and acknowledged the record of its suspension. All processes were killed before a follower learned that commit index, and only its disk survived.
After `node detach --accept-loss`, the peer restored without the suspension, in 5 of 8 runs.

**Cause.** From the first entry beyond the commit index that had a record of the server's own log, that change kept only such records. It dropped those of the logs that the server holds as a mirror.

**Fix.** Applying the writes to the peers' logs fixed this case. The whole change was then undone because of [a second loss](detach-refutes-by-an-older-branch.md), so `Detach` applies every entry.

**Test.** `TestDetachKeepsTheRecordsBeyondTheCommitIndex`.
