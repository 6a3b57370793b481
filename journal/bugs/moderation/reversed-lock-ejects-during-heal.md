Superseded by [the state machine of a room's completeness](../../decisions/roster/room-sync.md).

# A lock that was already reversed ended a joiner's membership during a heal

**Found by** a model tester, on real servers. While b was cut off, the owner locked the room, sent 300 invites and unlocked it. A guest then joined on b, and at the heal its device ended for good with `REMOVED_FROM_ROOM`.

**Cause.** A peer's events are applied 64 at a time, and a seal can fall between two such parts. It committed final leaves for whatever the state then excluded. History pages, background resolutions and the queue of a stalled link
split a backlog too. A reversed demotion, a kick with a later invite, and in version 2 a ban with its unban had the same effect, and a join that arrived in between was refused.

**Fix.** A room is in a heal from a control event that is no current push of its origin, until each sender has sent a recent renewal behind it and nothing is left to fetch or attach. A dropped join then
keeps its devices, and a refused join waits. A kick or ban commits its leave at once, with an `Expiry`, and the device is answered after the heal: it may rejoin if its user's join is in force again.

**Failed attempts.**

- The first fix waited only while a history fetch or a resolution ran, and only for dropped joins. It also hid the entry meanwhile, and both SDKs take a moderator's removal of a member of their own server as final.
- Keeping a banned member in the roster for 5 s breaks P4. A sender ignores a backdated confirmation in a removal, and an unconfirmed entry's keys stay valid for 14 s.

**Cost.** During a heal, a user whom a lasting lock drops stays in the call on its own server for up to 8 s more, and a refusal or a removal's reason comes as late. An undone kick or ban still leaves a leave in the history.

**Limits.** These remain final: what is still in force 8 s after the first deferral, or when the home server serves again after a restart in mid-heal; a lock whose reversal no connected server has; a removal from the call.
All but the last are a known issue, for which no further fix was tried. The last is the documented rule.
A server in mid-heal also answers API requests other than joins, and other servers' bootstraps, from its present state, as it did during the cut.

**Tests.** `TestReversedRestrictionEndsNoDeviceDuringABacklog`, `TestJoinDuringABacklogWaitsForAnUnlock`, `TestRestrictionThatStandsEndsADeviceDuringAnEndlessBacklog` and `TestDroppedJoinEndsAMembershipOnlyAfterTheWholeBacklog`.
