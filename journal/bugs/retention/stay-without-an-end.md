# A stay without an end after retention

**Found by** a model tester, as a lead, and reproduced by a model developer on three real servers.

A peer stored a join and was stopped. The user left, the clocks advanced, and the peer started again.

| Who still had the leave | The peer's `user export` |
| --- | --- |
| The origin and the third server | The whole stay, in one run |
| The third server | The whole stay, in one run. By the code, it lacks the leave if the origin's deleted range arrives first |
| Neither, with a period of 2 days on both | The join alone, in 3 of 3 runs |

**Cause.** The origin's deleted range ends the membership on the peer, but exports list only signed events.

**Fix.** The time of the leave is gone with its last copy, so an export can only say that the stay has ended. A stored event in a final deleted range shows that, also in an old store.
Both export methods now mark such a stay, and the commands give it the `leave_reason` `unknown`. Deleting the join with the range was rejected: one server's short period would delete attendance that another has chosen to keep.

**Cost.** `history` cannot verify that mark. A program that ignores the new fields still sees a join without a leave.

**Test.** `TestExportShowsTheEndOfAStayThatItsOriginHasDeleted` in `test/`.
