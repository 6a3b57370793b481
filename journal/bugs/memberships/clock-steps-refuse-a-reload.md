# Two steps of a device's clock ended its reload as `REPLACED`

**Found by** a model acting as tester, with the TypeScript SDK, an emulated `Date.now` and a real server.

**How it showed.** The device's wall clock stepped back by 60 s after its join, and forward during the dial of a reload. The rejoin ended as `REPLACED`, although the device had made no other join.

**Cause.** [The fix for delayed reloads](delayed-reload-undoes-a-hang-up.md) compared a rejoin's date with the device's last join, even if that was the membership that the rejoin continues.

**Fix.** No dates are compared in that case, since the rejoin names that membership's key. It costs nothing.

**Test.** `TestRejoinOfAReloadFollowsItsOwnMembershipDespiteClockSteps` in `simulation`.
