# A stay without an end after retention

**Found by** a model tester, as a lead, and reproduced by a model developer on three real servers. It is not fixed.

A peer stored a join and was stopped. The user left, the clocks advanced, and the peer started again.

| Who still had the leave | The peer's `user export` |
| --- | --- |
| The origin and the third server | The whole stay, in one run |
| The third server | The whole stay, in one run. By the code, it lacks the leave if the origin's deleted range arrives first |
| Neither, with a period of 2 days on both | The join alone, in 3 of 3 runs |

**Cause.** The origin's deleted range ends the membership on the peer, but exports list only signed events.

**Why it is open.** The time of the leave is gone with its last copy, so an export can at best say that the stay has ended. Neither design below was built.

| Design | Obstacle |
| --- | --- |
| Delete the join with the range | One server's short period would delete attendance that another has chosen to keep |
| Mark the row as ended at an unknown time | It needs a new field in both export methods, and a record of the entries that a range has ended. `history` could not verify it. This is the one to try |

**Test.** `test/known-issues/stay-without-an-end`, which is expected to fail.
