# The end of a Raft log is quarantined

## Problem

A node does not know whether the entries above its commit index were committed. On a follower they often include the last acknowledged write. On a deposed
leader they include requests that failed. Release 0.3 applied them all at [`node detach`](../../bugs/nodes/detach-applies-an-uncommitted-ban.md) and when a node
[returned after a rollback](../../bugs/recovery/rollback-replays-an-uncommitted-ban.md), so a failed ban could undo an acknowledged unban.

## Invariant

A record of an entry that is not known to be committed enters the log only from a mirror, which proves its commit, or by the operator's command. Until then
the server admits nobody whom it could exclude.

## Options

| Option | Result |
| --- | --- |
| Drop the entries | Tried earlier. It lost an acknowledged ban in 15 of 15 runs. |
| Drop them if a later segment exists | Tried earlier, and [refuted](../../bugs/nodes/detach-refutes-by-an-older-branch.md). |
| Acknowledge only after a majority has synced the commit index | Rejected by reasoning. It adds a commit to each receipt, and the survivor need not be in that majority. |
| Quarantine, with only a health check | Rejected by reasoning. An acknowledged ban would not be enforced. |
| Quarantine, and refuse the joins that it concerns | Chosen. |

The quarantine holds the sealed records of the server's own log, and not the entries' rows, which are valid only on the state that preceded them. A record's segment and index then
tell whether a mirror has returned it. The records are shared rows, so every leader enforces them.

Records that the node held for a peer are never quarantined: their owner had committed them, and may have acknowledged them as mirrored. A returning node now sends them to its leader,
which release 0.3 did not. A peer's segment that the leader lacks altogether is kept only with proof of a rollback, since its owner may have had it deleted.

Creating or naming a room, and a join, change nobody else's admission. They are quarantined, but refuse no join.

## Cost

- Joins to the affected rooms and users wait for the operator. With reachable mirrors that happens only for writes that no mirror has, which are mostly failed ones.
- Release 0.3 kept committed and other orphaned records under one prefix, so all that a node still has at its upgrade are quarantined.
- The quarantine is not mirrored, so the room's other servers go on admitting users. My first version also let a new server enter the room through this one.

## Tests

`recovery_orphans_test.go` and `TestLostBranchSchedules` in the simulation, `TestDetachKeepsHeldRecordsAndQuarantinesOwnOnes` and `TestReturnedNodeRestoresTheCopyOfAPeer`.
