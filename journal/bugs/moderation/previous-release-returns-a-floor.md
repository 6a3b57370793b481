# A server of release 0.4 returned a floor that had ended on the others

**Found by** a model acting as tester, on real processes, in a [review](../../decisions/checking/rights-review.md).

**How it showed.** A moderator on release 0.4 gave the floor, and was demoted and promoted. 20 s later its server showed the speaker with the floor, and the two others in the audience (P3, P9).

**Cause.** Release 0.4 judges a floor by its giver's present level, and only a floor's signer revoked it.

**Fix.** While release 0.4 is in the room, each server with a moderator revokes a floor whose giver was demoted or banned. All use the same stamp.

**Cost.** One grant for each such floor and server. The servers still disagree if every moderator's server runs 0.4.

**Test.** `TestPromotionReturnsNoFloorThatRelease04HasGiven`.
