# A reload's delayed rejoin undid another tab's join and hang-up

**Found by** a model acting as tester, in the code. It reproduced with the TypeScript SDK and a real server.

**How it showed.** A page reloaded during an outage, so its `Leave` was lost and its rejoin delayed. Another tab of the device joined and hung up. The rejoin was then admitted (R9).

**Cause.** [The record of the device's last join](delayed-join-undoes-a-later-hang-up.md) refused only first joins. A rejoin is refused by the tombstone of its expired membership, and the replacement of a live one leaves none.

**Fix.** That record refuses every join that states an earlier decision. An automatic rejoin states the same decision as its membership's record, so it passes. A rejoin without `decided_at_us` is treated as before.

**Cost.** One point read for each rejoin. A step of a wall clock affects such a rejoin as it does a first join.

**Test.** `TestRejoinOfAReloadFollowsOnlyAnEarlierJoinOfAnotherTab` in `simulation`.
