# A reload during a reload's join lost a removal

**Found by** a model tester, who reloaded a page three times during a cut between two servers.

**How it showed.** The last reload came when the server had admitted the second one, but the page had no roster yet. A removal from the other side of the cut never applied.

**Cause.** The page named the last membership that it knew to exist. The server's `Expiry` was for the next one, so it started a new chain of predecessors.

**Fix.** A rejoin also continues an `Expiry`, or a live membership, among whose predecessors it names one. The same gap lost a removal of the unconfirmed
membership itself, so a rejoin that a moderator ends now leaves an `Expiry` too.

**Cost.** One mirrored row when a moderator ends a rejoined membership.

**Test.** `TestRejoinThatNamesAnEarlierPredecessorUndoesNoRemoval`.
