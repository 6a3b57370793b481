# A duplicate proof is judged by the logs as they are now

**Problem.** A copy that had once signed against another [ignored that one's proofs for ever](../../bugs/directory/lost-proof-keeps-two-copies.md), although its own proof was lost or out of date.

**Decision.** A proof comes with both log epochs. A copy ignores one about an earlier epoch of its own, and stops at once for one from a newer log. Otherwise, if it has signed against the signer in the last 24 s and has the higher ID, it waits, because its own proof may still stop the other. After that time it stops.

The epochs are not signed, so the statement is that of release 0.4. A peer gains nothing by changing them: it can already withhold a proof, or misstate an epoch when it asks for one.

| Rejected | Why |
| --- | --- |
| Stop at every proof | Both copies stop when peers disagree on the address. |
| The winner of a tie signs again when the loser next dials | Built first. The peer closes the winner's link at each probe, so the loser never met it, and both ran on in 2 of the test's 32 variants. |
| A new signed statement for "my log is newer" | A copy of release 0.4 could not verify it, and would go on serving. |
| Stop if the proof lacks the signer's epoch | A model that reviewed the design noted that both copies would stop in a tie through a peer of 0.4. |

**What remains.** Both copies serve for up to 24 s if a proof is lost and the logs are equal, or if only peers of 0.4 carry the proofs. Copies that share no peer cannot learn of each other. A third copy can make both of a tie stop.
