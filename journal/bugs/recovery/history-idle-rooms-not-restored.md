# A restored server never fetched the events of idle rooms

**Found by** two model testers, on real servers. After a documented restore, the history of each room that had been idle lacked the stays of other servers' users, and `user export` and `history` exited 0.
After a lost disk, rooms that only a peer had were unknown for good.

**Cause.** Servers compared only loaded rooms, and mirrors hold no call events of other servers.

**Fix.** Package `core/resync`. After each start a server pages through a digest of each room that a peer shares with it, and loads only those that differ or that it lacks. That needs no evidence, which
matters because a snapshot that lost only other servers' events leaves none. It also merges the rooms that an earlier release split, and delivers the bans that it did not send.
With evidence, the peers that remain are stored, and exports wait 5 s for them and then fail with their names.

A release without room lists ignores the request. An announcement follows it, which every release answers, so an answer without a page identifies such a peer. Every room with its events is then loaded, but only after a loss.

**Rejected.** Loading every room on both sides costs memory on a healthy peer, and is too slow to do at every start. A mark for each room and peer would need a write for every room, and cannot name a room that was lost.

**Cost.** Each start or failover dials every server of the directory once, and each of those scans its positions, about 10,000 a second. A room that either server has left differs for good, and is loaded after each start.
After a loss, exports fail while a server that shares a room is unreachable and not revoked. After a lost disk they fail for about a second for each 50 rooms beyond 1,024. A room that only a peer has is unknown to its members until its turn, and the operator's history of an unknown room fails meanwhile.

**Tests.** `recovery_replay_test.go` in `internal/core`.
