Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A repeated kick undoes a later join on a server of release 0.2

**Found by** a model tester, on real servers, in 12 of 12 rooms of version 2. It is open.

**How it showed.** A heal undid a kick while its server was down. The kicked user, on a server of release 0.2, joined the room and the call again.
The kick's server returned and repeated it, and the device ended with `REMOVED_FROM_ROOM` (P6).

**Cause.** Release 0.2 writes no event for the join of a joined user, so nothing supersedes the kick. Since two fixes, that also holds for [a kick with a later invite](../moderation/lost-kick-not-repeated-before-invite.md)
and for [a ban with its unban](../moderation/reverted-unban-is-not-repeated.md). They stay, because without them a kicked device remains in the call.

**Rejected, by reasoning.** The kick's server could take a call event that descends from the kick for a later join, and not repeat it. That would admit kicked users:

- Release 0.2 signs the same event for an automatic rejoin as for a requested join. After an expired lease or a reload, the earlier events are the same too.
- Without the repetition, that release also keeps the user's other devices from before the kick, and lets expired ones rejoin.
- Call events arrive after control events, so every repeated kick would have to wait for the target's server.

Only that server can sign the missing join, and release 0.2 cannot be changed.

**Failed attempt.** A prototype delayed each repeated kick by 2 s, and skipped it if the target had such an event. The test passed, but its event is also that of a kicked device's automatic rejoin. And a third server still
treated the kick as awaiting its repetition, which never comes, so its baseline could not advance. The prototype was dropped.

**Test.** `TestRepeatedKickUndoesNoLaterJoinOnAnEarlierRelease`, which is expected to fail.
