# An earlier floor from a fast clock outlasted a silence

**Found by** a model, by reading (K36).

**How it showed.** A cut-off server whose clock was ahead gave the floor, or lifted a silence. Another server then silenced that user, or took the floor. After the heal the user could send (P9).

**Cause.** Stamps order grants, and those of concurrent grants are wall times.

**Fix.** Each grant also arrives with a lower bound of its age. A server whose restriction loses to a grant that is certainly older signs the restriction again, for that user and with the next stamp.
Stamps stay the only order, so release 0.4 agrees. A grant that a server signs by itself states the age of its request: otherwise the revocation of an expired floor would end a later one.

| Rejected, on paper | Why |
| --- | --- |
| A restriction wins against every concurrent grant | It changes the result with right clocks too, and release 0.4 would disagree silently |
| Each server orders grants by their ages | Ages differ by the transit, so servers would disagree on close requests |

**Cost.** One scan of the floors and silences in a batch that has a grant or changes a level, and one event for each repair. The earlier grant holds until the restriction's server has it.
No floor is revoked beyond the moderator's share of grants. Every error is toward the restriction: [a later floor can lose](../../../test/known-issues/slow-clock-loses-a-later-floor).

**Tests.** `TestRestrictionOutlastsAnEarlierRightFromAFastClock` fails without the repair, and `TestExpiryOfAFloorEndsNoLaterFloorAcrossACut` without the request's age.
`TestStageClockSchedules` draws requests, cuts and clocks.
