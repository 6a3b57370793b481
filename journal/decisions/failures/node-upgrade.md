# Upgrading the nodes of a server to store format 6

## Problem

The nodes share their rows through Raft, and release 0.3 checks the format only when it opens its store. A running node of that release would store the
migration, and misread it once elected. The rules for the previous such change took 130 lines, and left two faults open: a
[second election](../../bugs/nodes/rolled-back-node-exits-when-elected.md), and an election [on another branch](../../bugs/nodes/late-node-with-a-higher-term.md).

## Invariant

No node of release 0.3 stores the entry that raises the format. Once it is committed, Raft's own rule elects no node without it.

## Options

| Option | Result |
| --- | --- |
| Send nothing to a node that reports release 0.3 | Not enough, by reasoning. The last report can be that of a process which an older one has replaced. |
| Put the leader's messages in a field that release 0.3 drops | Chosen. It needs no knowledge of the receiver. |
| An upgraded node does not campaign without an upgraded majority | Rejected by reasoning. If the leader dies while that node has the longest log, nobody can be elected. |
| It campaigns, replicates its log, and transfers the leadership | Chosen. It reuses the handover of a node with a problem. |
| Run the new release on format 5 until all nodes have it | Rejected. Every new row would need a second code path. |

An upgraded node reports a problem until it has an upgraded majority, so release 0.3 hands over to another node of its own. In all four orders of a rolling upgrade with the real
executable, a node of release 0.3 led until the last one stopped, and no member of the call missed a frame. An upgraded edge must therefore work under the previous core.

## Cost

After the migration a node of release 0.3 counts as lost. If one of the two upgraded nodes is down too, the server waits for either, and its status names the old node.

## Tests

`test/releases_test.go` builds release 0.3. `TestOldNodeIsRefusedByName` checks the messages.
