# After `restore`, exports omitted peers' stays

**Found by** a model tester, on three real servers. `user export` listed 1 of 3 stays for as long as nobody used the room, and so did the first `history`. Both exited 0.

**Cause and fix.** The rooms were [never compared](history-idle-rooms-not-restored.md). `history` also answered before the [room's peers had been heard](../retention/api-history-after-entry.md). The first pages of `ListUserEvents` and `ListRooms`
now wait for the comparison, and fail if it is not finished after a loss.

**Tests.** `TestRolledBackServerFetchesTheEventsOfIdleRooms` and `TestHistoryFailsUntilARestoredServerHasHeardItsPeers` in `internal/core`.
