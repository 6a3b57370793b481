# A rejoin survived a kick that a peer returned late

**Found by** a model tester, on four real servers.

**How it showed.** A lease fired, the user was kicked and joined the room again, and the server lost its disk. The device rejoined before a peer returned those events, and stayed in the call.

**Cause.** A live rejoin was checked against later ends of the call and removals from it, but not against exits from the room. The resolved state had the user as joined.

**Fix.** A rejoin ends if its user has a leave, or an unrevoked kick or ban, that precedes neither its entry nor its predecessor's. That includes one that lost to the room join which the rejoin itself wrote.

**Regressions.** A model tester showed, on real servers, that the first fix counted three kinds of exit that ended no stay of the device.

- A revoked kick counted once its sender had the permission again. Now the resolution's dropped events decide. Version 2 records none, so there a kick is ignored if it has lost to its own ancestor.
- A withdrawn invite counted although it was renewed and the user's concurrent join stood. Now it counts only if it took effect, or a join descends from it. Ordering it by date was rejected, because a clock can lag.
- After a disk loss, an exit from before the lost join counted. Now the returned entry adds its control parents to the rejoin's record, and the decision waits for it during the heal.

**Cost.** If a rejoin has no record of its first join, an exit that a join has replaced ends it only after the heal, at most 8 s later. A kick or ban in force applies at once.
While a room has several heads, each check of a rejoin with a revoked kick resolves them again.

**Limit.** A lost entry needed [another fix](lost-join-misorders-a-rejoin.md).
The rejoin is still ended by an earlier, reversed kick across a cut. Only dates order the two, and [a lagging clock would then spare a later kick](earlier-removal-ends-a-rejoin.md).

**Tests.** `TestDecisionThatAPeerReturnsLateEndsARejoin` and `internal/core/admission_rejoin_test.go`.
