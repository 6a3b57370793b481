Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A concurrent promotion undoes a ban from before the fork

**Found by** a model acting as tester, with random forks, and then on three real servers.

**How it showed.** In a room of version 2, a moderator of level 70 banned a banned user again, while the owner gave that user level 75. After the heal, `GetRoom` had no membership for the user,
whose upgraded server still refused the join. Without the second ban, or in version 3, the ban stays.

**Cause.** The second ban puts the user's membership in conflict, so version 2 replays both bans after the promotion, and both fail. Their sender no longer outranks the user, and cannot repeat them.

**Open.** No fix was tried, for lack of time. The owner's server could repeat the ban, but [a repetition in another user's name](resignation-undoes-a-ban.md) has caused faults of its own.

**Test.** `TestSecondBanSurvivesAConcurrentPromotionOfItsTarget`, expected to fail.
