# The removal of another device ends a rejoin after a disk loss

**Found by** a model tester, on real processes, with both SDKs. It is a regression: d57b2b7 passes.

**How it showed.** A moderator removed all of a user's devices. With the mirrors down, the user's phone joined and its lease fired. The moderator then removed only the user's laptop. After a disk loss, the phone's rejoin ended with `REMOVED_FROM_CALL`, which breaks P6.

**Cause.** `RestoreExpiry` leaves `UserRemovalCount` at 0, so `hasUserRemovalSince` asks `HasCallRemovalAfter` whether a removal follows the leave. That counts the laptop's removal, which only copies the earlier removal's marker.

**Fix.** Only a removal of that device or of all devices is ordered against [the baseline](../memberships/rejoin-invariant.md). No count is needed.

**Test.** `TestRemovalOfAnotherDeviceForbidsNoRejoinAfterALostExpiry`.
