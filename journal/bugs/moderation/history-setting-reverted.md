Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md): servers no longer repeat events.

# A lock, an unlock or the end of a call was undone in a busy room

**Found by** a model tester's history checker, on three real servers without a fault, in 10 of 10 rooms. The request returned a receipt while a new user joined on another server, and
the previous setting came back everywhere. An ended membership returned to the roster after 60 ms.

**Cause, fix and cost.** Those of [the reverted lock](core-lock-reverted.md). In a room of version 2 an unlock is repeated too, unless a concurrent lock has beaten it.

**Tests.** The same, and the case "unlock that loses to its ancestor" of `TestRevertedEventsOfVersion2`.
