Superseded in part by [mirror-quorums](../../decisions/failures/mirror-quorums.md).

# A server lists a departed member until a device reports its lost leave

This is open.

**Found by** a model acting as tester, in a random schedule on real servers, and reduced by a model developer.

**How it showed.** An isolated server acknowledged four hang-ups with `is_mirrored` false, and was rolled back. At its start, 7 s after the leaves, `WatchRosters` added three of the members again (P3).
The traced one left again 0.3 s later. Revision 5710495 added all four.

**Cause.** The only copy of the leave is on a device, which reports it when it resumes. Until then the API lists each unresumed member that [another server shows](../../decisions/failures/partial-renewals.md#wrong-guesses), and the other servers have missed the leave.
The known issues had named only the case in which no device saw the leave.

**No fix was built.** Before the report, the server has the same disk and messages as if the member were live and had yet to resume. It could list no unresumed member after evidence of a loss. Its API would then
omit live members that its peers show, or refuse reads for up to 9 s, after every disk loss. A snapshot leaves no such evidence, so there it would have to do that at every start.

**Test.** `TestServerListsNoLeaverBeforeItsReporterResumes`.
