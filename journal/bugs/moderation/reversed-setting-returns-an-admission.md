# A removed guest joined again without a knock

**Found by** a model acting as tester, on real processes, without a fault.

**How it showed.** After `guest_rule refused`, a closing of the call, a kick of the server user or the demotion of the moderator who had admitted it through a lock, the guest was removed. Once that was reversed, it joined and decrypted.

**Cause.** Only a `CallRemoval` or a ban was compared with the admission's control parents.

**Fix.** [Each of these events ends the admission](../../decisions/roster/ended-rights.md) unless it precedes those parents.

**Cost.** A guest who was admitted on the other side of a cut from such an event must knock again at its next join.

**Tests.** `TestReversedExclusionReturnsNeitherAGuestNorItsAdmission`, `TestEndingSchedules`.
