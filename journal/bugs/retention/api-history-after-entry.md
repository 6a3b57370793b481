# A history just after an entry omitted stays

**Found by** a model tester, on three real servers without a fault. `history` directly after `room join` exited 0 without the stays of a server that had left the room.

**Cause.** A third server's call stream is fetched a second after the summary that names it, and `ListEvents` ignored the pending fetch.

**Fix.** The first page of `ListEvents` and `ListRoomEvents` waits for the events that a peer named in its first summary or in an answer. After 5 s it fails as `UNAVAILABLE`, also if that peer's link has failed meanwhile.
Events that a periodic summary names are in flight, and would starve the history of a busy room, so they do not count. `ListRoomEvents` now loads the room, which compares it.

**Cost.** A history can fail until its source is back or revoked, where it used to be incomplete.

**Tests.** `TestHistoryJustAfterAnEntryHasTheStaysOfAFormerServer` and `TestHistoryFailsWhileItsOnlySourceIsUnreachable` in `internal/core`.
