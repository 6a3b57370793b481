Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# Servers repeated revoked events, and forgot to repeat a lock

**Found by** a model tester, as three cases on real servers, in rooms with a history of version 2.

| Case | Effect |
| --- | --- |
| A kicked moderator was invited again and joined | Its server signed the unlock again that the kick had revoked |
| A server was restored from its mirrors | It signed every old event again that had lost a fork, also in an upgraded room |
| A server merged a fork while it started | Its lock stayed undone, and an unload forgot it |

**Cause.** What to repeat was a list in memory of the events that had left the resolved state, whatever the reason. It depended on the states that a run happened to pass through. Its only test for a revocation was
whether the sender had the permission at the time of the repetition.

**Fix.** It is now a function of the graph. Each server marks its events with `is_baseline` while it has nothing to repeat, and resolves the room as if it had upgraded it at its last such event. An event is repeated if
that resolution selects it and the real state lacks its value. So the resolver of version 3 decides what is revoked, and a load finds the same events. Release 0.2 ignores the field and never sets it, so what was lost under
that release stays lost. A server repeats as soon as it writes leaves, which is before it serves, but not while its own lost events are returning. An upgrade waits for the repetitions.

**Rejected.** Resolving the whole history under version 3. A promotion or an unlock that was lost months ago would return with the new release, and one old difference would hide every later event of that user.

**Cost.** A search takes time in proportion to the room, in a job if the room is large. It follows a load, and each concurrent or replaced moderation event, if the room has forked since the baseline. Such a room keeps
the lineages of version 3, about 110 bytes for each event. An event that the server wrote under release 0.2 is repeated only once it has written another under this one.

**Tests.** `internal/core/repetitions_test.go`, and `TestRevertedEventsOfVersion2` and `TestSearchForRevertedEventsChangesNoState` in `internal/room`. The tester's three scripts pass.
