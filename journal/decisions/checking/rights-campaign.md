# Random runs, planted faults and costs of the five invariants of rights

A model ran these on a shared machine. "Before" is the build at the start of these runs, and "after" has the fixes that followed.

## Real processes

| Run | Build | Result |
| --- | --- | --- |
| Random requests in 24 rooms on 4 servers, one of three nodes: 1,819 requests and 20 cuts, kills and wipes | Before | No violation |
| 20 rooms with frequent bans and demotions: 1,048 requests and 20 cuts, pauses, reboots and rollbacks | Before | One report: the checker expected a silenced user's hand in the queue, which omits it by design. It now skips those hands |
| Timed floors under 33 pauses, reboots and rollbacks | Before | No violation |
| Locks under such faults | Before | One recent leaver of 117 was locked out. By its record, a lock that the unlocking server had missed won later, and the next lock kept that lock's attendees, as documented |
| A town hall against a model, three seeds of four rounds | Before | [A repeated removal was refused](../../bugs/moderation/repetition-is-refused-for-its-own-effect.md) in one |
| Conflicting moderation in 18 halls; 169,000 requests with random fields | Before | No violation |
| 20 rooms on 5 servers: 1,134 requests and 25 cuts, kills and wipes | After | No violation |
| Locks under kills, pauses and cuts: 196 checks | After | No violation |
| The town hall, with the failed seed and a new one. A seed does not fix the timing | After | No violation |

The drivers retry "not saved yet" like any `UNAVAILABLE`. So a room's moderator sends nothing else during such a cut, and those runs have fewer conflicts than they had in release 0.4.

## Seeded tests

Each fault was planted in the product's code. The new seeds ran on the earlier build, from 5810000 on.

| Invariant | Test | Planted fault | Seeds that caught it | New seeds |
| --- | --- | --- | --- | --- |
| A final reason implies a leave | `TestEndingSchedules` | The home server ignores a binding removal | 3 of 8 | 1,000 pass |
| An ended right stays ended | `TestEndingSchedules` | A loss of authority ends no link or admission | 1 of 8 | The same |
| Restrictions are room state | `TestRestrictionSchedules` | Other servers' grants are not mirrored | 4 of 24 | 1,000 pass |
| A closed notice stays closed | `TestClosedNoticeSchedules` | Tombstones are not mirrored | 8 of 8 | 1,000 pass |
| No account uses up a limit | `TestDeviceShareSchedules` | There is no share | 8 of 8 | 1,000 pass |
| The later restriction wins | `TestStageClockSchedules` | No inversion is repaired | 3 of 8 | 200 pass, from 100 on, with the fixes |

The default of 4 seeds can miss the first three faults. The rule on limits draws only devices: links, knocks and rates have scripted tests.

**A wrong guess.** Without any binding removal, 8 of 8 seeds passed. No server then gives a final reason, so the invariant holds.

## Costs

`BenchmarkEndCall` and `BenchmarkAdmitKnocks`, alternately with release 0.4 on eight cores whose neighbours were busy. The times are in milliseconds.

| Request | Release 0.4 | Before | Release 0.4, later | After |
| --- | --- | --- | --- | --- |
| `EndCall` of 20,000 | 520, 870, 783 | 696, 1,148, 1,138 | 776, 902, 761, 869 | 920, 848, 781, 735 |
| With `closes_call` | 535, 1,037, 1,005 | 1,054, 1,301, 1,044 | 856, 921, 922, 927 | 942, 810, 836, 849 |
| `AdmitKnocks` of 2,000 | 37, 52, 40 | 39, 62, 65 | 67, 60, 46, 84 | 61, 54, 68, 36 |
| Behind a lock | 243, 280, 343 | 242, 295, 333 | 336, 266, 227, 284 | 278, 288, 266, 284 |

The first series showed a slower `EndCall`, and so did a second under the profiler. About 80 ms were a search for a binding removal of each own entry, although the state had already excluded it. That search is now skipped,
and the difference is within the spread. An interrupted series in between had 806 and 1,039 ms for the first row. The benchmark hung twice on release 0.4, for which I found no cause.
