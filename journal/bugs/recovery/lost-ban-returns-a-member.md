# A roster listed a member again after the loss of an unsaved ban

**Open.** Found by a model acting as tester, in seed 4200094 of `TestCoincidentSchedules`: two violations of `P3.member_returned`. It failed 6 of 6 runs at da365e31, and 6 of 6 at c8c09931.

| Time | Event, from a log of each roster removal and replayed record |
| --- | --- |
| 25.742 s | Server 0 commits a ban of a member of server 5, and its stream drops that member with `REMOVED_FROM_ROOM` |
| 25.791 s | All three of its nodes lose power and are rolled back. The one-way delay is 60 ms, so no other server gets the ban |
| 36.297 s | The mirrors return one event. It is not the ban, since the same log had a hang-up at 25.662 s before that |
| 38.123 s | Server 0 is ready, and lists the member again |
| 38.135 s | The repeated ban removes the member, and succeeds at 38.399 s |

**Cause.** The final leave reason precedes every other copy of the ban. No cut is needed, unlike in the snapshot seeds with this violation.

**Not fixed.** No surviving disk has the ban, so no change of the restore can help. Withholding the final reason until the ban is saved would change what every stream and SDK sees for each restriction, and was not tried.

**Test.** [An expected-failure test](../../../test/known-issues/lost-ban-returns-a-member), which uses a cut instead of the race. The earlier test of this loss checks only a local device's keys.
