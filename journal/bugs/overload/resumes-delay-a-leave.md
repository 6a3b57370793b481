# Resumes delayed the leaves behind an update

**Found by** a model acting as tester, by reading the code. Only a unit test has shown it. It was new with [the window for resumes](../../decisions/speed/resume-window.md), and in no release.

**How it showed.** While resumes filled their window, one connection sent an update and a leave. Neither that leave nor a later one of another connection got a freed slot.

**Cause.** That connection was first among the leaves, but its update needed the ordinary window, which counts the resumes too. The next resumes took each freed slot.

**Fix.** The requests before a leave may use the slots of leaves.

**Cost.** None measurable: one more comparison for a request that has waited.

**Test.** `TestResumesDelayNoLeaveThatFollowsAnUpdate`.
