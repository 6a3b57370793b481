# A history stayed unavailable after an interrupted first entry, and then was cut short

**Found by** a model tester, on two real servers. The room's server was killed 2 s into the other's first `JoinRoom`, and restarted 8 s later. `ListRoomEvents` on the other server
answered `UNAVAILABLE` for as long as it was polled. Once the room had been unloaded, it answered with 68 of 905 events.

**Cause.** The failed entry left the first events of the room in the store. No peer sends the rest to a server outside the room, so the [wait for them](api-history-after-entry.md) never ended, and an unloading forgot it.

**Fix.** `ListRoomEvents` treats a copy without any event of the server as an unknown room, and returns an empty page, as it did before the attempt. If a peer has named events of the server, as after a disk loss, it waits as before.

**Rejected.** Asking the peer again: it serves the room only to a server whose user is entering.

**Cost.** The operator cannot list the events that a failed entry has left.

**Test.** `TestRoomOfAnInterruptedFirstEntryHasNoHistoryUntilAnEntrySucceeds` in `internal/core`.
