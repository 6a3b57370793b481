# A promotion returned the floor and the link that a demotion had ended

**Found by** a model acting as tester, on real processes, without a fault.

**How it showed.** A resident was decrypted although nobody had given the floor, and a link that was listed as revoked admitted guests.

**Cause.** Both depended only on the moderator's present level.

**Fix.** [A demotion, ban or exit ends them](../../decisions/roster/ended-rights.md) unless it precedes their control parents, and their server stores that end.

**Cost.** A room's links are read at its load, and after each change of a level or of a moderator's membership.

**Tests.** `TestRestoredModeratorRegainsNeitherFloorNorLink`, `TestRevokedDemotionReturnsNeitherFloorNorLink`, `TestEndingSchedules`.
