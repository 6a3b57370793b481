# Copied nodes elected a stale original, which served without its mirrors

**Found by** a model tester, on real processes. It is a gap in the [detection of copied nodes](copied-nodes-serve-without-mirrors.md).

**How it showed.** One of three nodes was down during a mirrored ban. The other two then started from older copies of their data directories, while both mirrors were
down. The original had the longest log and was elected. The server was ready, and admitted the banned user (P1, P4).

**Cause.** A leader looked only at its own mark. But a vote is a statement about the voter's disk, and a copy has forgotten what it acknowledged.

**Fix.** Every message between nodes carries the mark. It spreads as the loss of verification does: from an unverified voter to its candidate, and from an unverified leader
to its followers. It is durable before the first entry of the new term, so a crash after the election does not lose it. A candidate ignores a voter's mark if a majority of the
voters are unmarked and none of those has a longer log, because one of them has each committed entry.

| Rejected | Why |
| --- | --- |
| Count the vote of a copy as unverified | It already was. An unverified leader waits only 2 s for a silent mirror. |
| Look at the voters' marks only when the leader starts its run | After a crash before its first commit, its new term would win the next election without the copies. |
| Inherit the mark from every copy that votes | A restart of all nodes, one of them moved, would wait for a mirror that is down, although the two originals have everything. |

**Cost.** One field in the messages between nodes, and one fsync on each node that inherits the mark. If an election needs the vote of a copy, the server waits for a mirror that is
down, until the operator accepts the loss. A copy that has caught up with a verified leader costs nothing.

**Not covered.** A node of release 0.2 neither detects a copy nor reads the mark, so a copy is then an undetected rollback.

**Tests.** `TestStaleOriginalThatCopiesElectWaitsForItsMirrors` in `test/`, `TestStaleOriginalThatCopiesElectInheritsTheirMark` and `TestMajorityOfOriginalsDoesNotInheritTheMarkOfACopy`.
