# A kicked membership returned briefly when its user joined again at once

**Found by** a model tester, on real servers with one slow link.

**How it showed.** A third server's roster removed, added and removed the old membership. It was back for up to 1.1 s.

**Cause.** The resident forwarded the user's new room join, which overtook the call leave on the slow link. A renewal from before the kick was still on that link, and admitted the entry.
Only forwarded renewals were checked for this.

**Fix.** A first-hand renewal gets the same check: it returns no excluded entry while this server has a control event of the origin that the origin has not yet stated on the link.

**Cost.** An entry whose removal is revoked can return one renewal later.

**Test.** `TestEarlierRenewalReturnsNoKickedMembership`.
