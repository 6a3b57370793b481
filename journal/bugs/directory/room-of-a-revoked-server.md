# A room whose last members were on a revoked server could not be entered

**Found by** a model tester.

**How it showed.** As a lead, from the code. In the test, every join ended with `no server of room ... answered`.

**Cause.** The revoked server counted as a participant, so no copy counted as empty, and no server answered from one.

**Fix.** Such a room is [empty](../federation/core-empty-room-split.md). Asking its former servers is not enough, since another may have entered through the revoked one, so
every server must answer the announcement. The first version then gave `NOT_FOUND` for one of two simultaneous entries: a server that had answered "absent" had
become the only participant. Such a server is now asked.

**Cost.** The first join fails as `UNAVAILABLE` while any unrevoked server is unreachable, and names it.

**Test.** `TestRoomWhoseLastMembersAreOnARevokedServerCanBeEntered` and `TestRoomOfARevokedServerAdmitsNobodyUntilEveryServerHasAnswered` in `internal/core`.
