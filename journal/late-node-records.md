# A node that returned late discarded an acknowledged write

**Found by** a model tester, from a limit that the journal already described.

**How it showed.** Two of three nodes committed a ban while no mirror was reachable. One of them was rolled back, and elected a leader with the
third. When the other returned with the only copy of the ban, it replaced its store with the leader's.

**Cause.** After the guard's timeout a leader can lack committed entries. Only the mirrors were asked for them.

**Fix.** The node keeps its records of the mirrored log that the leader lacks, in rows that a copy of the store does not replace. It sends them to
each leader until one has replayed them and appended them to its own log. They come from two places: the difference between the node's store and the
copy, and the unapplied entries of its Raft log, because a follower may not know that its last entry was committed.

Only an election that may have lost entries triggers this, since replaying what an ordinary failover discards could end a live membership. Such an
election skips terms. One path did not: a node that had heard the longest log and then lost its holder. It now skips them too.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| No election without every node | A server would stay down with a majority, against P8. |
| The node serves its log like a mirror before it rejoins | The leader may need that node for its quorum, so each would wait for the other. |

**Cost.** A new kind of connection between nodes; a leader of the earlier release refuses it, and the records wait for an upgraded one. A request that
failed with `UNAVAILABLE` just before the majority was lost can take effect when that node returns. Until then the write has no effect, because no running
node knows of it.

**Test.** `TestBanOnANodeThatReturnsLateIsReplayed`.
