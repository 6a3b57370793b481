# A restart after a hung disk lost the bans of idle rooms

**Found by** a model tester, on two real servers. One server's fsyncs hung for 75 s while its links stayed up. After its restart it lacked the bans and the lock that its peer had pushed meanwhile, and admitted the excluded users.

**Cause.** Pushes are not acknowledged. The peer took a minute of an unbroken link as proof of delivery, and unloaded the rooms. The restarted server had no evidence of a loss, since its own log was intact.

**Fix.** The [comparison of all rooms](history-idle-rooms-not-restored.md) runs after every start and failover, with or without evidence. A request that comes before it [waits for the room's peers](../moderation/core-idle-ban-not-sent.md).

**Test.** `TestRolledBackServerFetchesTheEventsOfIdleRooms` in `internal/core` starts from such a disk, which lacks only a peer's events.
