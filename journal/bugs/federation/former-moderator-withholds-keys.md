# A former moderator's server withheld keys until it was revoked (K52)

**Found by** the developers, who wrote it into P5 as an exception.

**How it showed.** The server of a demoted moderator sent a ban with a parent that it never supplied. Senders gave the target no key, and only the directory's authority could end that.

**Cause.** Every former moderator's ban [failed closed](../../decisions/roster/unproved-bans.md), because a missing event can revoke a demotion. That is not so for a demotion by the owner.

**Fix.** A server causes no suspects once the owner has demoted each moderator that it had. So the owner has a remedy, also by repeating another user's demotion. It is suspended while an event that could undo it is known to wait: any of the owner's server, or another server's promotion.

| Tried on paper | Why it failed |
| --- | --- |
| Ask whether the owner has demoted the ban's sender | The server backdates a promotion of a second user, who then counts as a former moderator |
| Ask whether the user's present level is from the owner | The server backdates a demotion of that user to a lower level, which wins |
| Ignore every dropped promotion | An honest one can be dropped by a kick that a missing event revokes (P4) |

So a server's own promotions count only if one of the owner's demotions descends from them, and the result is cached until another server changes a level there. The malicious server can cause no further scan.

**What remains.**

- A demotion by another user, and a ban, [do not end it](../../../test/known-issues/former-moderator-withholds-keys). `TestDelayedBanWithholdsKeysAtOnce` has an honest ban with the same inputs.
- After a transfer, the new owner must repeat the demotion.
- A former moderator's server can still revoke a floor and silence users. A silence must outlast its sender's demotion, and a server that enters later cannot tell an old one from a backdated one.
- A present moderator's unattachable ban ends only with that moderator's authority.

**Tests.** `TestOwnersDemotionEndsTheUnprovableBansOfAServer`, `TestBanOfAFormerModeratorWithholdsKeysWhileItsPromotionMayWait`. In the earlier tests of suspects an administrator now demotes, instead of the owner.
