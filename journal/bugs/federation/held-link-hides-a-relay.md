# A link that had left a slow path kept two other servers from finding their relay

**Found by** a model acting as tester, in seed 1200407 of `TestMultiDiskSchedules`. It was not shown on real processes.

**How it showed.** A path was slow for 2.5 s, and its link moved to a relay. A partition then left that path as half of the only route between two servers. They had no link until the heal 12 s later, and frames failed (P5).

**Cause.** A link [stays off a slow path](../../decisions/failures/slow-paths.md) for 1 to 16 minutes, and only direct links carried queries for a relay, or were offered as its second half.

**Fix.** A peer whose direct dials were answered in the last 10 s counts too, since a relayed path has connections of its own. That half counts as slow, so any other relay is tried first, and no working link moves to it.
Ending the hold during a search was rejected: any dead server would then end every hold.

**Cost.** Queries also go to such peers.

**Test.** `TestAvoidedDirectPathIsHalfOfARelayedPath`.
