# `WatchRosters` reported live members as removed

**Found by** a model tester's checker, on real servers without a fault. When a server's last user left a room, its stream reported every other member as `REMOVED_FROM_ROOM`, and later added them again.

**Cause.** A server outside a room shows nobody, and used that final reason for all.

**Fix.** A member whom the room's state does not exclude is hidden with `ENTRY_EXPIRED`, the one reason after which a member may return. It costs nothing.

**Test.** `TestServerThatLeavesARoomReportsNoFinalLeaveOfOthers` in `internal/core`.
