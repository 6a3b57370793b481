# A move of a server ended its memberships

**Found by** a model tester of the operator's tools, on real processes. The [detection of copies](undetected-rollback.md) caused it.

**How it showed.** A server was stopped, its data directory copied, and the copy started 20 s later with both mirrors up. Its device rejoined as a new membership (P6).

**Cause.** Every copy counted as evidence of a loss. That is right for a copy of a running server, whose run went on, perhaps cut off. The run of a stopped server did not.

**Fix.** A server that stops marks its store, and its next start removes the mark. A copy with the mark still waits for every mirror. It counts as intact if each has a complete
copy of the log and nothing newer, because a later run of the original sends them a segment at once.

**A gap in that fix.** A model tester started a mirror while the copy waited for it, and the devices rejoined. A mirror calls its copy complete only after its own recovery, so the
copy now gives it 7 s for that. A move beside a mirror that has lost its copy takes that much longer.

**Another gap,** from a model tester's reading. Release 0.2 leaves the mark in place, so after a rollback a copy of its running server counted as one of a stopped server.
The mark is now a digest of the server's own log, and holds only while that is unchanged (`TestCopyIsALossAfterARunThatIgnoredTheStopMark`).

| Rejected | Why |
| --- | --- |
| Count every copy as intact once both mirrors show nothing newer | That undoes the detection, and a removed device gets keys again. |
| A command by which the operator declares a move | The procedure of the earlier release would still end the memberships. |
| Let the original fire no lease until it has reached a mirror | That breaks P2 in a plain restart during a cut, and a moderator can still remove the device. |

**Cost.** One more fsync at a start. One case that the detection had closed is [open again](../../../test/known-issues/snapshot-revives-a-membership): the original starts after the copy, never reaches
a mirror or a peer, records a leave that no device sees, and is then replaced by the copy. That copy, its mirrors and the device get the same inputs as in a move, so P4 and P6 cannot both hold.

**Not covered.** Nothing rules out a later run for a server without mirrors, or one whose mirror has lost its copy. Its devices [rejoin](../../../test/known-issues/disk-loss-ends-memberships).

**Tests.** `TestOnlyAMoveOfAStoppedServerKeepsItsMemberships` in `test/`, `TestCopyIsALossUnlessItsServerHadStopped` and `TestMovedStoreIsIntactOnlyIfEveryMirrorRulesOutALaterRun`.
