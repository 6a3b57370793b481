# `CompareRosters` called healthy servers silent

**Found by** a model tester, on six real servers without a fault. In an idle room, every server without an open link was reported as silent.

**Cause.** The query ran in the turn that loaded the room, before the links that the load requires were up.

**Fix.** Every request now [waits for the room's servers after a load](../moderation/core-idle-ban-not-sent.md), so the query needed no change. A server that has no link 2 s later is silent.

**Test.** `TestComparisonInAnIdleRoomWaitsForItsLinks` in `internal/core`.
