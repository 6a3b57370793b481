# Bugs: upgrades and older releases

- [After a restore, a current peer counted as release 0.2](current-peer-counts-as-release-0.2.md)
- [A distant device lost its membership beside a server of release 0.1](distant-device-beside-an-old-peer.md)
- [An export omitted the stays that a peer of release 0.2 refused](export-omits-what-an-old-peer-refuses.md)
- [Promises broke beside a server or an SDK of release 0.3](faults-beside-release-0.3.md)
- [A heal of a room of version 2 dropped earlier joins and bans](heal-of-a-version-2-room.md)
- [A node of release 0.2 joined a server with rooms of version 3](old-node-joins-upgraded-server.md)
- [A TypeScript joiner fetched a large roster twice from release 0.2](old-node-roster-is-fetched-twice.md)
- [An erasure during a rollback left the user's join times](old-release-leaves-join-times.md)
- [A follower preloaded a room that its store no longer listed](preload-after-import.md)
- [A repeated kick undoes a later join on a server of release 0.2](repeated-kick-undoes-a-join-on-release-0.2.md)
- [A room was upgraded while one of its servers was stopped for a rollback](rollback-splits-upgraded-room.md)
- [Room version 3](room-version-3.md)
- [A store of format 6 did not open](store-of-format-6.md)
- [An upgrade ejected a device for a kick that preceded its join](upgrade-enforces-an-old-kick.md)
- [An upgrade made an earlier removal of a device refuse its rejoin](upgrade-revives-a-device-removal.md)
- [In a room of version 2, a lock was lost if its sender then left](version-2-lock-lost-after-leave.md)
- [A restarted server created rooms of version 2](version-2-room-after-a-restart.md)
- [A partly upgraded server entered a room of version 3, and its old nodes exited](version-3-room-stops-old-nodes.md)
- [One node of release 0.3 ended a running call](outdated-node-ends-a-call.md)
