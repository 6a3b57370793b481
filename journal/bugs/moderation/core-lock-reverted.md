Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md): servers no longer repeat events.

# An acknowledged lock or end of a call lost to the event that it replaced

**Found by** a model tester, on two real servers without a fault. A moderator had unlocked a room. The creator locked it while an invited user joined on the other server, and
both servers showed the room as public for good. `EndCall` by a moderator who had been promoted since an earlier one was lost in the same way.

**Cause.** State resolution v2.1 replays conflicting power events with the most powerful sender first, and the last one wins. A join rule or a call removal does not have its
predecessor among its auth events, so nothing ordered the two.

**Fix.** [Room version 3](../upgrades/room-version-3.md), in which an event always replaces its ancestors. While a room must keep version 2, the event's origin repeats it in the commit that merges
the fork.

**Cost.** See that entry. In a room of version 2, other servers show the old value until the repetition arrives, and each further concurrent event causes another one.

**Tests.** `TestConcurrentEventsOfVersion3`, `TestLaterCallRemovalReplacesAnEarlierOneOfALowerLevel` and `TestRevertedEventsOfVersion2` in `internal/room`, and
`TestModerationSurvivesConcurrentEvents` in `internal/core`.
