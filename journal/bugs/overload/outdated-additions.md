# A server that was behind added members that had left over 5 s before

**Found by** a model acting as tester, and in runs of `city-cut` and `national`.

**How it showed.** Each of these broke P3.

| Case | Delay after the leave |
| --- | --- |
| A late renewal admitted a member, and a slow commit published it | 5.1 to 6.9 s |
| A joiner's first roster after the loss of a stalled leader, or on a server behind a peer's backlog | Up to 26 s |
| The first response of `WatchRosters` after a pause of the leader | 6.3 s |
| A first roster just after a heal | Up to the entry's TTL |
| A paused device's held addition was released by a recent confirmation of another origin | By the code only |

**Cause.** Admission and publication each had an allowance, and a first roster was dated by the server's own state alone.

**Fix.** The evidence for a member is [dated, and judged at the write](../../decisions/failures/addition-age.md), which also has the costs.

**Tests.** `TestAdditionAgeSchedules` and `additions_test.go` in the simulation; `TestOutdatedOriginHoldsOnlyItsNewMembers`, and `late-frames-property.test.ts`.
