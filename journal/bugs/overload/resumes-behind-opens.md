# A slow start ended the memberships whose resumes waited behind Opens

**Found by** a model acting as tester, with seed 3111 of `TestOverloadedMachineSchedules`. It was not shown on real processes.

**How it showed.** A server restarted with 35 ms for each iteration. Its 122 devices were back within 4 s, and 118 got `LEASE_EXPIRED` at the end of the grace period (P6).

**Cause.** The edge's first batch had an `Open` for each device, which no window bounds. The edge reports waiting resumes in its next batch, which came after the grace period.
Their keep-alives passed the batch, but had no effect on an unresumed membership.

**Fix.** An unresumed membership gets no leave within 20 s of a keep-alive. A batch that is still being applied after 2 s holds the grace period, which protects the resumes inside it.

**Rejected.** A keep-alive with each resume in the window. It can arrive before its room is loaded, and four devices still lost their memberships.
My first hold counted from the batch's creation. An edge's batch is old after each failover, so a series of those kept a silent device for 52 s (P2), which `TestFailoversContinueAGracePeriod` showed.

**Cost.** On such a server a silent device's leave can come up to 20 s after the start or the last resume. Its entry expires as before.

**A second case.** A batch that took over 20 s still ended the four memberships whose resumes were in it, because only the keep-alives of a `Join` that waited at the edge named their membership. Now those of every unanswered `Join` do.

**Test.** `TestResumesThatWaitBehindTheOpensOfASlowStartKeepTheirMemberships`, and `TestResumesThatWaitForALeaseBehindOpensKeepTheirMemberships` for the second case.
