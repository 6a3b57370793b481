# After a restore, a device was told that its user had been removed from the room

**Found by** seed 10 of `TestLowThresholdSchedules`, in 10 of 30 runs. It is shown in the simulation and the core's tests only.

**How it showed.** A wiped server ended a membership with an expired lease. It answered the automatic rejoin with `REMOVED_FROM_ROOM`, which is final, although nobody had removed the user (P6).

**Cause.** An `Expiry` names the user's join of the room, and any other join then counts as a later decision. The lease had fired while a job was still attaching the restored events.

- With no join attached, `FindOriginalJoin` returned the ID of the create event instead of the zero ID. That call came with [the fix for heals](reversed-lock-ejects-during-heal.md).
- For a user who had left and joined again, the `Expiry` could name the earlier join.
- Likewise it could lack the end of an earlier call, and the device was told `CALL_ENDED`. An earlier removal of its user gave `REMOVED_FROM_CALL`.

**Fix.** `FindOriginalJoin` returns the zero ID. The `Expiry` of a restored membership names no join while the graph may lack it. The seed then passed 30 of 30 runs.
It takes the ends of calls and the user's removals from the mirrored `JoinRecord`, which now has them as of the admission.
A membership that version 0.2 admitted, or that only a peer returns, has no such record. Its `Expiry` is provisional: it follows the resolved state until the stored events are attached, or until a further end or removal
arrives. It thus ends up as if the resolution had preceded the lease.

**Cost.** A device whose `Expiry` names no join [also rejoins](../test/known-issues/rejoin-after-a-restore-undoes-a-kick) if its user is kicked and invited again first. A kick or ban that stands still refuses it. A `JoinRecord` grows by 2 bytes, and by 9 more in a room
whose call was once ended.

**What remains.** Without that record, an earlier end or removal still counts as later if it arrives after the lease has fired: `test/known-issues/restore-ends-a-later-call`. So it does if a restart, the rejoin or a further
such event precedes its attachment. Ignoring those events would let the rejoin undo a later one.

**Tests.** The three `TestDeviceRejoinsAfterAnExpiryThatPrecedes…` and `TestFinalizedExpirySurvivesARestart` fail without the fix. `TestProvisionalExpiryUndoesNoLaterCallEnd` fails if a further end leaves the `Expiry` provisional.
