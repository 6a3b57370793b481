# After a restore, a device was told that its user had been removed from the room

**Found by** seed 10 of `TestLowThresholdSchedules`, in 10 of 30 runs. It is shown in the simulation and the core's tests only.

**How it showed.** A wiped server ended a membership with an expired lease. It answered the automatic rejoin with `REMOVED_FROM_ROOM`, which is final, although nobody had removed the user (P6).

**Cause.** An `Expiry` names the user's join of the room, and any other join then counts as a later decision. The lease had fired while a job was still attaching the restored events.

- With no join attached, `FindOriginalJoin` returned the ID of the create event instead of the zero ID. That call came with [the fix for heals](reversed-lock-ejects-during-heal.md).
- For a user who had left and joined again, the `Expiry` could name the earlier join.
- Likewise it could lack the end of an earlier call, and the device was told `CALL_ENDED`.

**Fix.** `FindOriginalJoin` returns the zero ID. The `Expiry` of a restored membership names no join while the graph may lack it. The seed then passed 30 of 30 runs.
It takes the ends of calls from the mirrored `JoinRecord`, which now has their digest at the admission.

**Cost.** Such a device also rejoins if its user is kicked and invited again before that. A kick or ban that stands still refuses it. A `JoinRecord` grows by 9 bytes in a room
whose call was once ended.

**What remains.** A membership that version 0.2 admitted, or that only a peer returns, has no such digest: `test/known-issues/restore-ends-a-later-call`. Ignoring the ends of calls for it would let its rejoin undo a later one.

**Tests.** `TestDeviceRejoinsAfterAnExpiryThatPrecedesItsRestoredRoomJoin` and `TestDeviceRejoinsAfterAnExpiryThatPrecedesTheRestoredEndOfAnEarlierCall`. Each case fails without the fix.
