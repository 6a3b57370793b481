# One moderator's grants blocked the stage for a day

**Found by** a model acting as tester, on real processes.

**How it showed.** After 16,384 bans of invented guests, the owner's `GiveFloor` and `SetSilenced` failed as `LIMIT_EXCEEDED`.

**Cause.** All kinds and senders shared one limit.

**Fix.** Bans use the control quota, in which settings now count as moderation. Silences have half of the grants, of which one moderator gets at most four fifths. Floors and the owner have reserves. See the [design](../../decisions/roster/durable-restrictions.md).

**Cost.** Ending the call no longer frees the capacity of silences.

**Tests.** `TestSilencesLeaveCapacityForOthers`, `TestSettingHasTheLimitsOfAJoinRule`.
