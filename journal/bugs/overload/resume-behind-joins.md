# A member's lease fired while its resume waited behind joins

**Found by** a model acting as tester, among 15,400 rejoins on a leader with 0.4 cores, and then traced in the simulation.

**How it showed.** A member that dialled again during a storm of rejoins was removed with `LEASE_EXPIRED` (P6). Leaves and updates waited just as long, and nothing bounded the updates.

**Cause.** All requests of an edge shared one queue to the event loop, of up to 131,072. The keep-alives of a new connection extended the lease only after its resume.

**Fix.** The [request window](../../decisions/failures/request-window.md), which also has the cost and the runs.

**Tests.** `TestResumePassesTheJoinsOfOtherDevices`, `TestSlowEventLoopSchedules`, `TestRandomBacklogsKeepTheOrderOfClassesAndSessions` and `TestWaitingResumeExtendsItsLeaseAndHoldsTheGracePeriod`.

**Replaced tests.** `TestNewJoinsAreShedWhileAnEdgesInputsStayLate` and `TestJoinsAreNotShedBeforeTheAdoptionDeadline` checked the core's detector, which is deleted. The edge's `TestRetryHintsFollowTheRateOfTheCore` checks the shedding that replaces it.
