# The moderation model ignored repetitions of unsaved restrictions

**Found by** a model acting as tester, in two seeds of `TestModerationSchedules`. Each failed in every run, at da365e31 and at c8c09931.

| Seed | Requests | The model's complaint |
| --- | --- | --- |
| 4200072 | A kick during a cut is not saved. Its sender bans the same user, and then repeats the kick | The membership "was 4 and is 4, expected one of [0]" |
| 4200192 | A ban during a cut is not saved. Its sender lifts it and leaves, the creator bans that user again, and the first sender repeats the ban | "a forbidden request was acknowledged" |

**Cause.** [A repetition](../../../docs/api.md#restrictions) with nothing left to change writes nothing and succeeds. It needs no permission, since its first write had it. The model took every acknowledged request for a write.

**Fix.** A request counts as a repetition only if its sender made the same one earlier, and has had no success since. It needs no permission only if its value may be in force already.
If the target of a kick was banned before it and the round has no unban, the ban must stay, and only a repetition may be acknowledged. A failed kick could lift a ban in the old model.
The model does not read the receipt's event ID, so it still requires the effect of a request that is wrongly taken for a repetition.

**Remaining.** A round with a repeated kick of a banned user, and an unban that fails or is revoked, would still fail wrongly. No seed has shown that.
Within the hour of a pending write, its sender can learn from the answer whether the restriction is in force, even after leaving the room.

**Tests.** `TestModerationModelRefusesAKickThatLiftsABan` and `TestModerationModelWaivesThePermissionOnlyOfAnUnsavedBanInForce`.
