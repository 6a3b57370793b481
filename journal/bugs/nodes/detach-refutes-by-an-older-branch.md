Superseded by [the quarantine](../../decisions/failures/quarantine.md).

# After an earlier rollback, `node detach` discarded an acknowledged write

**Found by** a model acting as tester, on real nodes, while testing [a change to `node detach`](detach-applies-an-uncommitted-ban.md).

**How it showed.** All nodes started from disk snapshots, and a mirror later returned the lost segment. While that mirror was down again, a suspension was acknowledged, and a follower was killed before it learned that commit index.
The other disks were lost. After `node detach --accept-loss` on the follower, the suspension was gone, in 3 of 3 runs.

**Cause.** That change discarded the records beyond the commit index if the log had another segment of at least their depth. The lost branch had such a depth, but was older.

**Fix.** The change is undone.

**Rejected, by reasoning.**

| Only this segment refutes a record | Why not |
| --- | --- |
| One that the detached store lacked | The mirror may return the older branch only after the detach. |
| One whose predecessor is the record's segment | A leader that is elected after a rollback begins such a segment although it lacks committed records. |

**Cost.** A request that had failed on the detached node can take effect again.

**Test.** `TestDetachKeepsTheRecordsBeyondTheCommitIndex`.
