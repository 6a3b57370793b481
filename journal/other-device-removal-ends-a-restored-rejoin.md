# The removal of another device ends a rejoin after a disk loss

**Found by** a model tester, on real processes, with both SDKs. It is a regression: d57b2b7 passes.

**How it showed.** A moderator removed all of a user's devices. With the mirrors down, the user's phone joined and its lease fired. The moderator then removed only the user's laptop. After a disk loss, the phone's rejoin ended with `REMOVED_FROM_CALL`, which breaks P6.

**Cause.** `RestoreExpiry` leaves `UserRemovalCount` at 0, so `hasUserRemovalSince` asks `HasCallRemovalAfter` whether a removal follows the leave. That counts the laptop's removal, which only copies the earlier removal's marker.

**Open.** No fix was tried, for lack of time. One would trace each marker to its source with `findMarkerSource`, and order only those sources against the leave. The restored `Expiry` stays, because without it a rejoin undoes a later end of the call, which is worse than this refusal.

**Test.** `TestRemovalOfAnotherDeviceForbidsNoRejoinAfterALostExpiry`, [expected to fail](../test/known-issues/other-device-removal-ends-a-restored-rejoin). Its case without the disk loss passes.
