# Attendance took a short restart for an outage, and missed three other outages

**Found by** a model acting as tester, in the review of [the first fix](attendance-counts-a-server-outage.md).

**How it showed.** In each case a device stopped together with its home server, and never returned.

| Case | `duration_s` | Right value |
| --- | --- | --- |
| An immediate restart, after 45 s without a change in the call | Empty. Release 0.4 gave 54 | 45, and up to a lease more |
| A pause of 70 s after 3 s | 91 | Empty |
| An outage of 70 s after 3 s, and a second restart 2 s later | 93 | Empty |
| The call page's export of a marked leave, found by reading | The date of the leave | Empty |

**Cause.** The rule measured only the time from the last commit to the start of the run. A call without changes commits nothing, a pause starts no run, and a second run has a recent commit. The page did not read the mark.

**Fix.** A leave is marked if it is written 35 s or more after the last known time at which the device had a running lease. That time is its keep-alive in this run, or else the last full renewal that a peer
has returned, or else the last commit, unless the device was already absent then. A write every few seconds would date every outage, but would make calls without changes depend on the disk.

**Cost.** A server that no peer tells its last renewal still counts from its last commit, so a short restart can leave such a row empty. That is a server that shares no call, or has lost its last user of the room meanwhile.
A second restart [within a second](../../../test/known-issues/immediate-restart-hides-an-outage) still hides the outage.

**Tests.** `TestOutageOfACallWithoutChangesCountsFromTheLastRenewal`, `TestLeaveAfterALongPauseIsMarked`, `TestSecondRestartHidesNoOutage`, and "a leave that follows an outage has a reason, but no time".
