# The repair of a restriction ended a later floor

**Found by** a model acting as tester, on real processes, in the review of [the repair](earlier-floor-outlasts-a-silence.md).

**How it showed.** A cut-off server whose clock was 5 minutes ahead gave a user the floor. A second server took the floor, or silenced the user. A third, which had seen that, gave the floor again.
After the heal the user had no floor on any server, although the last two servers had right clocks and had stayed connected. Without the offset, and before the repair existed, the user kept it.

**Cause.** The repair has the stamp after that of the earliest floor, and so also overrode the third server's.

**Fix.** The repair waits while the user would have the floor without the grants that precede the restriction. It follows when that floor ends, also if its server is down.
The repair of a silence against an earlier lifting already waited for a floor, but missed such an expiry, as the simulation showed. It now follows it too.

**Cost.** Meanwhile each batch of that room scans the floors. If the restriction's server lacks the later floor, [that still loses](../../../test/known-issues/slow-clock-loses-a-later-floor).

**Test.** `TestEarlierRightFromAFastClockEndsNoLaterFloor`.
