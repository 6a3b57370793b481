Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A kick undoes its target's earlier invite in a fork

**Found by** a model acting as tester, with random forks, and then on three real servers.

**How it showed.** In a room of version 2, a user joined, invited another and was kicked, while the owner renamed the room on another server. After the heal, the invite was gone.
Without the fork, or in version 3, it stays.

**Cause.** Not traced. Version 2 replays kicks before invites, which would fail the invite, and its kicked sender cannot repeat it.

**Open.** No fix was tried, for lack of time. A member must invite the user again.

**Test.** `TestInviteSurvivesItsSendersLaterKickAndAConcurrentRename`, expected to fail.
