# The first `WatchRosters` response omitted remote members of a loading room

**Found by** a model tester who read the code, and confirmed by a test of the engine. It was not shown on real processes.

**Cause.** While a large room loads after a start or a failover, the first response named only this server's members as absent. An SFU replaces its state with that response, so it stopped forwarding for all others.

**Fix.** The stored members of other servers are absent too. Once the room has caught up, each is added, or reported as `ENTRY_EXPIRED`. Making the stream wait for the load was rejected, because it would delay the removals in every other room.

**Cost.** A member that had expired before the start is named as absent until then.

**Tests.** `TestWatchNamesTheMembersOfALoadingRoomAsAbsent` and `TestWatchReportsWhetherTheRemoteMembersOfALoadingRoomReturn` in `internal/core`.
