# An acknowledged ban or demotion was dropped because somebody else joined

**Found by** a model tester, on two real servers without a fault. A moderator who had once left and returned, before a lock, banned a user while an invited one joined elsewhere. The
banned user went on decrypting the call.

**Cause.** State resolution v2.1 also replays the old events on the auth paths between conflicting ones. It replayed the lock ahead of the moderator's earlier return, which then failed, and
with it the ban.

**Fix.** [Room version 3](../upgrades/room-version-3.md) checks no event against its own descendants. In a room of version 2 the origin repeats the ban or the change of level.

**Rejected.** Exempting the ancestors of every head from the replay. Such an event can be concurrent with a demotion of its sender.

**Cost.** See that entry.

**Tests.** The cases "ban by a moderator who returned before a lock" and "revoked ancestor of every head" of `TestConcurrentEventsOfVersion3`, and `TestUncontestedEventsHold`, in `internal/room`.
