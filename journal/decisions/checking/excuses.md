# What the checker may excuse

[The bug's record](../../bugs/tests/ungranted-excuses.md) lists the excuses that were removed. These are the cases in which the promises left a choice.

| Question | Decision | Rejected |
| --- | --- | --- |
| What shows an overload? | A load of 500 in the plan, or a machine that the simulation has slowed. It lasts until 10 s after the last hint. | The server's metrics, which are its word again. Its CPU time, which shows no shortage of packets or of the disk. A rate of admissions, of which a driver sees only its own part. |
| Who dates a ban? | Any server that is settled with the home server. Any other sighting binds the senders that are connected to its server. | Any roster for every sender: one beside a home server that is cut off cannot know, and that server has recorded no leave. |
| When does a restarted node count? | At the end of its fault. The simulation passes rolling restarts with gaps of 1 s. | 2 s later, which is an allowance under another name. |
| What does a device get in a crash loop? | One allowance for each silent member, in all. | None. That was my first guess, and failed 4 of about 230 schedules: after one long outage, devices keep their server's unresumed members for its grace period, which the allowance grants. |
| When are two moderators' requests ordered? | At 1 s, the longest round trip of connected servers. | 10 s, P3's limit, under which a revocation after 9 s was never judged. |

## What stays

- A server with a load of 500 or more is believed for as long as it gives hints and admits some device in each 30 s. Its joins must complete by the end of the run.
- One default seed breaks a rule because of an open bug, and `knownFailures` names it. [The review](excuses-review.md) lists every excuse that remains.
- An event is excused if faults may have destroyed every copy, as P1 says. That includes a ban whose server and write quorum have all lost their disks.

## Runs

The six scenarios of CI and both town halls pass on real processes. Of 550 new schedules (11 kinds, seeds 990001 to 990050), two fail, both for open bugs:

| Seed | Rule | Cause |
| --- | --- | --- |
| Snapshot 990001 | `member_returned`, which was excused | An [unsaved ban is lost](../../../test/known-issues/short-outage-loses-a-removal) with its only disk, and its server lists the member until the repetition 20 ms later |
| Short pause 990003 | `ghost`, also with the old checker | A server adds withheld members [0.14 s after a heal](../../../test/known-issues/leaver-listed-after-a-heal), before a link is up |

Three larger fault scenarios that ran together beside the simulation on three cores broke most rules. They were starved, and show nothing about the checker.

`faults-disks` fails on enough cores, with 80 violations of P1 to P3. Release 0.4 has 81 with its own checker. All examples that I read are on one server, from 16 s into its cap of 64 kbit/s, where events
are up to 20 s late. It is not traced, and [had passed](promise-audit.md).

My first rule for silent members judged an earlier interval by the present roster, and reported members that had returned after a cut (`TestMemberThatReturnedAfterACutWasNotKeptThroughIt`).

**[A bug](../../bugs/nodes/failover-after-a-start-omits-a-member.md).** With gaps of 0.1 s, the rolling restart of `newRollingRestart` broke `P8.wrongful_expiry` in 16 of 140 runs. A node that had just rebooted delayed an election by 3 s. A later leader then
named a device as absent in its first `WatchRosters` answer, 7.8 s after the last keep-alive. That device had vanished, but P6 covers 15 s. Gaps of 1 s and 3 s passed 80 runs each. Since the fix, the regular test has all three.
