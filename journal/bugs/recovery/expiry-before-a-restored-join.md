# After a restore, a device was told that its user had been removed from the room

**Found by** seed 10 of `TestLowThresholdSchedules`, in 10 of 30 runs. It is shown in the simulation and the core's tests only.

**How it showed.** A wiped server ended a membership with an expired lease. It answered the automatic rejoin with `REMOVED_FROM_ROOM`, which is final, although nobody had removed the user (P6).

**Cause.** An `Expiry` names the user's join of the room, and any other join then counts as a later decision. The lease had fired while a job was still attaching the restored events.

- With no join attached, `FindOriginalJoin` returned the ID of the create event instead of the zero ID. That call came with [the fix for heals](../moderation/reversed-lock-ejects-during-heal.md).
- For a user who had left and joined again, the `Expiry` could name the earlier join.
- Likewise it could lack the end of an earlier call, and the device was told `CALL_ENDED`. An earlier removal of its user gave `REMOVED_FROM_CALL`.

**First attempt.** `FindOriginalJoin` returns the zero ID, and the `Expiry` of a restored membership names no join while the graph may lack it. The seed then passed 30 of 30 runs. The `JoinRecord` got the ends and removals as of
the admission, and an `Expiry` without that record followed the resolved state for a while. That left two faults. A device whose `Expiry` named no join rejoined after a kick and an invite. And without the record,
an earlier end that arrived after the lease had fired still counted as later.

**Fix.** The signed entry already names what its server knew: its control parents. The `Expiry` now has them, and a rejoin inherits those of its predecessor. A change of the state forbids the rejoin only if its event, or for a repetition
its original, is no ancestor of those parents. Without a named join, any such leave, kick or ban forbids it. A refusal waits while the parents may still be attached. The provisional `Expiry` and the `JoinRecord`'s two fields are gone.

A rejoin without any `Expiry`, as after a reload of the page, could also accept an invite that followed a kick. It is refused now.

**Rejected.** Ancestry alone. An end that was concurrent with a join and spared it would forbid its rejoin. The parents of a rejoin's own entry: they can follow a later end that a fork has undone.

**Cost.** An `Expiry` grows by 34 bytes for each parent, of which there is usually one, and a fired lease reads one row. One that an earlier release wrote has no parents, so every change of the state still counts for it.
A user who was kicked and invited must join by hand, if the join that followed is lost with every copy.

**Tests.** `internal/core/admission_expiry_test.go`, and `TestSeriesOfRejoinsUndoesNoRepeatedCallEnd`.
