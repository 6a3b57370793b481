# An end of the call from before a user's first join ended his rejoin

**Found by** a model tester, on three real servers, in 3 of 3 runs.

**Symptom.** A moderator ended the call while another server was cut off. A user then joined there, lost his lease, and rejoined automatically. The heal ended his call for good. The removal of a user did the same.

**Cause.** Every removal that [arrived after the lease had fired](rejoin-undoes-removal.md), and was no ancestor of the entry, counted as a later decision. An end that names none of a device's memberships
may precede them, or follow their expiry, and the event did not say which.

**Fix.** A removal has its origin's position in each call stream. The `JoinRecord` has the position and date of a first join, and each `Expiry` of its rejoins inherits them. A removal is ignored only if it lacks that join and is also dated
before it. By the first condition it would have spared the membership if the lease had held, so no wrong clock lets a rejoin undo what the removal did.

**Rejected.** Dates alone: a moderator's lagging clock would admit the rejoin of a member whom it knew. Positions alone: an end during the cut, after the lease had fired, would forbid no rejoin.
Ancestry of the user's room join: he may have been in the room for long.

**Cost.** About 10 bytes for each call stream in a removal, which count towards the control quota, and about 30 in a join's mirrored record. If the moderator's clock lags, an end that follows a join across a cut by less than that error
now spares its rejoins too, like the join itself.

**Still open.** The rejoin is [still ended](../test/known-issues/unordered-removal-ends-a-rejoin) if the order is unknown: the moderator's clock is ahead by more than the time between the two, release 0.2 wrote the removal or admitted the join,
the room has over 512 call streams, or the join's record was lost.

**Test.** `TestRemovalDuringACutEndsOnlyTheRejoinsOfAnEarlierJoin` in `internal/core`. Its later joins fail without the fix, and its other cases guard the two conditions.
