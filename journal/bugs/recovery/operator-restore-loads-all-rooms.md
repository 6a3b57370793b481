# Recovery from a lost disk loaded every room, and their summaries closed the link

**Found by** a model tester, on two real servers with 10,000 idle rooms. After a lost disk, the server was ready with all of them in 950 MiB. Its link closed with a full events lane 115 times in 85 s, and no frame crossed.

**Cause.** The replay kept the room of every record loaded. A new link then summarised all of them in one seal, which exceeded the lane's 64 MiB. A room is unloaded only after its links have lasted a minute, so this never ended.

**Fix.**

- The replay unloads the rooms without a local member whenever it has loaded 1,024 more. They are [compared later](history-idle-rooms-not-restored.md).
- First summaries and answers wait while the link's queue is long (`replication/pacing.go`). Rooms with a call have the larger allowance, so they pass the idle ones. This also frees a store whose rooms are all marked as active already.
- A room that has stored nothing since its load owes its peers nothing, and is unloaded even if one of them is down. Comparing old rooms would otherwise keep all those of a dead server in memory.

**Rejected.** A fixed rate of summaries still fills the queue of a thin link. A window of unanswered summaries stalls, because a peer does not answer for a room that it lacks.

**Cost.** A replay loads a room again if its records are over 1,024 rooms apart in the log. The script is the worst case, since it writes to 5,000 rooms in turn: the server was ready after 146 s on four
cores, with 961 rooms in 228 MiB. The time before the fix was not measured.

**Tests.** `TestReplayOfALongHistoryKeepsFewRoomsLoaded`, `TestSummariesOfIdleRoomsWaitForTheQueueOfALink` and `TestUnchangedRoomIsUnloadedWhileAPeerIsDown` in `internal/core`.
