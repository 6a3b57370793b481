# The later of two concurrent removals forbade no rejoin

**Found by** a model developer, as a limit of [an earlier fix](../moderation/removal-reuses-a-revoked-marker.md).

**How it showed.** Moderators on both sides of a cut removed a user. A device that had joined and lost its lease between the two removals rejoined automatically.

**Cause.** Removals were counted, and both had the same number.

**Fix.** Each removal is ordered by itself against [the baseline](rejoin-invariant.md). One of an earlier release counts if its last marker was not in the state before it.

**Tests.** `TestLaterOfTwoConcurrentRemovalsForbidsARejoin` and `TestRemovalOfVersion02ForbidsARejoinOnlyIfItAddsAMarker`.
