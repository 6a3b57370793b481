Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# An acknowledged level lost to a concurrent promotion if it equalled the local value

**Found by** a model tester, on real servers, in every run. One server promoted a user during a cut, or before a disk loss. The creator then set that user to 0 on a server that lacked the promotion, and the user
stayed a moderator.

**Cause.** Power levels that changed nothing at their parents belonged to no user's level, so they took no part in its resolution.

**Fix.** Such an event sets the level of the user that it names, if its sender could have changed that level. The auth rules also accept it from anybody else of level 50, and then it still has no effect. In a room of
version 2 its origin repeats it.

**Cost.** None.

**Tests.** The three cases "repeated level" of `TestConcurrentEventsOfVersion3`, and one of `TestRevertedEventsOfVersion2`. The generator of `TestUncontestedEventsHold` now draws such events.
