Superseded in part by [one replay](../../decisions/failures/one-replay.md) and [the quarantine](../../decisions/failures/quarantine.md).

# A node that returned late discarded an acknowledged write

**Found by** a model tester, from a limit that the journal already described.

**How it showed.** Two of three nodes committed a ban while no mirror was reachable. One of them was rolled back, and elected a leader with the
third. When the other returned with the only copy of the ban, it replaced its store with the leader's.

**Cause.** After the guard's timeout a leader can lack committed entries. Only the mirrors were asked for them.

**Fix.** The node keeps its records of the mirrored log that the leader lacks, in rows that a copy of the store does not replace. It sends them to
each leader until one has replayed them and appended them to its own log. It does so only when the leader lacks an entry that the node knows to be
committed, which proves a rollback. Each node syncs its commit index once it has stood for a tick, so that this knowledge survives a power loss.

An election that may have lost entries [skips terms](late-node-with-a-higher-term.md). One path did not: a node that had heard the longest log and then lost its holder. It now skips them too.

**My first fix caused a worse bug.** It replayed the unapplied end of the log after every such election, since a follower may not know that its last entry was
committed. A second model tester showed that a plain power failure of all three nodes is enough for that election. The old leader then replayed a ban that was
never committed, over a later acknowledged unban, and a join of a user who had been erased since.

**A later fix.** A holder that lost power within about 250 ms of the commit had no proof. An unmirrored acknowledgement now waits for one more entry, which changes no
row (`Store.ConfirmCommits`). A quorum syncs the commit index with that entry. It replaces a round that only confirmed the leader, so it costs one more fsync on each
node, for all the acknowledgements that are due. A server of several nodes without a mirror pays that for every batch of them.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| No election without every node | A server would stay down with a majority, against P8. |
| The node serves its log like a mirror before it rejoins | The leader may need that node for its quorum, so each would wait for the other. |

**Cost.** A new kind of connection between nodes; a leader of the earlier release refuses it, and the records wait for an upgraded one. One more fsync on
each node after the last commit of a burst. Until the node returns the write has no effect, because no running
node knows of it.

**Test.** `TestBanOnANodeThatReturnsLateIsReplayed` and `TestUncommittedBanOnANodeThatReturnsLateHasNoEffect`.
