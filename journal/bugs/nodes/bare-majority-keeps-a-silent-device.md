# After the return of a bare majority, devices listed a silent member for too long

**Found by** a model developer, in seed 98 of `TestOverlappingNodeSchedules`, once the timed rules applied to it.

**How it showed.** Two of three nodes were lost for 55 s. Devices of that server then kept members whose last keep-alive was over 60 s old, beyond the allowance of 10 s (P2).

| Nodes that start | Devices resume after | They dropped the member after |
| --- | --- | --- |
| Both lost nodes | 0.5 s | 9.3 s |
| Two, after all three were down | 5.3 s | 14.2 s |
| One, beside one that kept running | 8.4 s | 17.2 s |

**Cause.** A server shows its absent members to its own devices for 9 s, so that a restart changes no roster. They counted from the leader's start, and a bare majority first waits for the missing node.

**Fix.** The 9 s count from the majority's return (`getResumeDeadline`). Devices lose no time by that, since nodes without a leader accept their resumes and pass them on. No lease fires earlier.
On real processes, the checker reported `expired_member_kept` 17 times before the fix, and never after it, in one run each.

**Cost.** A live device that has reached no node within those 9 s can be missing from its neighbours' rosters until it resumes, as on a server of one node.

**Test.** `TestDevicesDropOnlyASilentMemberWithinTheAllowanceOfABareMajority`.
