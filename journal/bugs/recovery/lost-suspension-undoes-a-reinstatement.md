# A lost suspension undid a saved reinstatement that was lost too

**Found by** a model, and kept as a known issue with a test (K26).

**How it showed.** A suspension was lost, the user was reinstated, and that disk was lost too. The replay of both branches suspended the user.

**Cause.** Only the store knew that a write quorum had the reinstatement, which proves that a run without it is an earlier one.

**Fix.** The log has that mark too. A replay keeps each rule in which a suspension was in force, and at its end lifts the suspension if none of those knew the marked reinstatement or follows a restore.
The mark then returns to the store, for later replays.

**Rejected.** An epoch from the mirrors needs a new exchange, and refuses reinstatements without a quorum. Lifting when the mark is replayed would miss a later rule that shows the suspension to have prevailed.

**Cost.** One more record for each reinstatement, which release 0.4 merges without effect. The receipt does not wait for its copies: without it the suspension stays, as before.

**Tests.** `TestReplayOfTwoBranchesKeepsTheLaterReinstatement`, which was the expected failure, and `TestSavedReinstatementLiftsOnlyEarlierSuspensions`.
