# A device whose lease had fired could not be removed

**Found by** a model, as a lead without a test.

**How it showed.** `RemoveFromCall` answered `NOT_FOUND`, and the device then rejoined automatically.

**Cause.** The request needed an entry in the roster.

**Fix.** It accepts any member of the room, and reports 0 ended memberships. The event [names its target](rejoin-invariant.md), so the removal of one device holds too. An unknown user is still `NOT_FOUND`, and so is a device ID that differs only in case from one in the call.

**Rejected.** Requiring an expired stay in the history: the moderator's server may have been cut off from that stay.

**Cost.** Any other misspelt device ID now succeeds. A home server of release 0.2 obeys such a removal only if it is for all devices.

**Tests.** `TestRemovalOfAnExpiredDeviceForbidsItsRejoin` and `TestRemovalOfAMisspeltTargetIsRefused`.
