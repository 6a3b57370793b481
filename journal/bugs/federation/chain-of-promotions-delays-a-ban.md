# A long chain of promotions delayed a ban (K48)

**Found by** the developers, who listed it as a limit.

**How it showed.** A malicious server with a moderator promoted its own users in a chain as long as its quota, and at its end a user of an honest server. It withheld the chain from a third server, on which that user's ban had no effect until the whole proof had been checked (P4).

**Cause.** A ban was [plausible](../../decisions/roster/unproved-bans.md) only if each promotion back to a known moderator had arrived, although one server signed them all.

**Fix.** Only the promotions that cross servers count. The last one is in the page that follows the ban. If its signer has had a moderator, or has a waiting promotion from such a server, the target gets no keys at once.
That signer could have made the ban plausible anyway, in the name of that moderator. The check precedes each step of the search through the chain.

A bound on the chain needs a room version. Withholding keys for every unproved ban lets any server mute any member.

**Cost.** The first such check for a server reads the room's level changes once, in a review job.

**What remains.** The receiver may [lack the chain's first promotion too](../../../test/known-issues/hostile-server-delays-a-ban), if it is also cut off from the promoter's server. Sending that one first needs the origin to walk the whole chain for each ban, and the receiver to keep events that no node names. That was not built.

**Test.** `TestBanWithholdsKeysBeforeItsChainOfPromotionsArrives`.
