# A kicked moderator's acts outlived its revoked return

**Found by** a model tester, on three real servers. During a cut, a member invited a kicked moderator, who unlocked the room and banned a user. The owner banned that member concurrently. The heal dropped the invite and the join, and kept the unlock and the ban.

**Cause.** A moderator's event relied on its sender's join even if that was dropped, unless the sender ended up banned. That keeps a lower moderator's backdated lock from undoing a higher one's bans, but it did not ask who had revoked the join.

**Fix.** If the sender ends up kicked or unbanned, the resolution follows the dropped events that permitted the join. The sender's events fall too if a moderator of at least its level has revoked one of those. A promotion after the join still protects them.

**Rejected, by reasoning.** Treating a kick as a ban would let a lower moderator's backdated lock undo the bans of any moderator who was once kicked.

**Cost.** Up to 32 steps for each such event. A longer chain counts as revoked. The change affects only room version 3, which no release has.

**Unchanged.** A moderator who had left by itself, or had never joined, keeps its acts when its join is dropped. The rules in `docs/rooms.md` now say so.

**Tests.** `TestKickedModeratorLosesItsEventsWithItsReturn` and `TestEventsAfterADroppedReturnAreIndependentOfTheOrder`.
