# A room that everyone had left split in two

**Found by** a model tester, on two real servers without a fault. Both users left, and returned. Each server admitted its user from its own copy, so there were two calls under
one room ID, and no ban crossed.

**Cause.** `IsResident` took a copy without participants for current, because no other server could have changed it. Every former server that saw the last leave had that view.

**Fix.** Such a copy is current only if no other server was ever admitted. Otherwise a join runs a bootstrap, which ends either at the watermarks of a server that is a participant in the merged
graph, or once every former server has replied. The entering server does this work, so a new server that got an empty copy from the creator's also asks the other former servers. It then awaits the
watermarks of each, which delivers its join. A former server's request is now answered with a summary as well as the control events, so that two servers outside the room can tell when they are level.

**Rejected.** Asking former servers only after the join ends the split, but admits a banned user for a round trip. Going on after a timeout does so for a whole cut. A majority of the former servers
would have to remember every attempt durably, and is all of them in the common room of two servers.

**Cost.** The first join of an empty room takes a round trip to each former server, and fails as `UNAVAILABLE` while one is unreachable and not revoked. A server of the previous release still admits its own
users from an empty copy. The copies merge when an upgraded server next enters the room.

**Tests.** `TestReturnToAnEmptyRoomReachesItsFormerServers`, `TestSimultaneousReturnsToAnEmptyRoomFormOneCall` and `TestEmptyRoomAdmitsNobodyWhileAFormerServerIsUnreachable` in `internal/core`.
