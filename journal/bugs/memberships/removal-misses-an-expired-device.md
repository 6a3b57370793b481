Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A device whose lease had fired could not be removed

**Found by** a model, as a lead without a test.

**How it showed.** `RemoveFromCall` answered `NOT_FOUND`, and the device then rejoined automatically.

**Cause.** The request needed an entry in the roster.

**Fix.** It accepts any member of the room, and reports 0 ended memberships. The event [names its target](rejoin-invariant.md), so the removal of one device holds too. An unknown user is still `NOT_FOUND`, and so is a device ID that differs only in case from one in the call.

**Rejected.** Requiring an expired stay in the history: the moderator's server may have been cut off from that stay.

**Cost.** Any other misspelt device ID now succeeds.

**Tests.** `TestRemovalOfAnExpiredDeviceForbidsItsRejoin` and `TestRemovalOfAMisspeltTargetIsRefused`.

## A home server of release 0.2

A model tester showed that the removal of one expired device was acknowledged, and the device still rejoined there. That release ignores the target's marker, but refuses a rejoin whose previous membership a removal names.
So in a room of version 2, the removal now also names the device's last 16 ended memberships. That costs [a shared scan](../overload/device-removals-stall-the-server.md) of up to 16,384 events of each call stream of the home server. The test is `TestRemovalNamesAnExpiredMembershipForVersion02`.

It stays open for a membership that the scan does not find. A count marker would reach that one, but would also refuse the rejoins of the user's other devices.
