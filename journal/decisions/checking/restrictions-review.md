# Review of durable and unsaved restrictions

A model that wrote neither reviewed [durable bans and silences](../roster/durable-restrictions.md) and [the unsaved answer](../failures/unsaved-restrictions.md). It read the code, and ran unchanged servers as separate processes.

## Found

Each case passed without its trigger.

- [Four kinds of request were taken for repetitions](../../bugs/moderation/new-restriction-taken-for-a-repetition.md). No test had made a change between the two requests other than a join.
- Release 0.4 [hid an unbanned guest](../../bugs/moderation/previous-release-hides-an-unbanned-guest.md), and [disagreed on a restored silence](../../bugs/moderation/previous-release-keeps-a-lifting.md).

Writing every repeated removal again would need no such tests. It was rejected because a program that retries each second through a day's outage would write 86,400 of a server's 131,000 control events.

## Not broken

Three servers were paused, killed, cut off and wiped for 130 s, while clients redeemed links of 12 uses, some with timeouts of 2 ms, banned the guests and silenced users.

| Run | Confirmed bans, silences | Unsaved answers | Lost, or tokens beyond `max_uses` |
| --- | --- | --- | --- |
| First | 447, 445 | 0 | None |
| Requests delayed into the faults | 500, 500 | 96 | None |
| The same, with rollbacks to release 0.4, some onto an empty disk | 520, 519 | 62 | None |

An earlier run with rollbacks reported 12 lost bans. Its checker read only `GetRoom`, which omits the guest bans that release 0.4 writes. The corrected one also has the guest knock.

A guest's ban that a concurrent demotion revokes after its unban left both servers in agreement. A wrong lead: an `EndCall` spares a join that a cut-off server has already admitted, but does so without an earlier unsaved answer too.

The commands and a limited link gave the right answers on a follower of three nodes, through a failover. An unbanned guest was locked in, restored, removed and kicked like any other.

Not tried: the TypeScript SDK and the pages, a change of the mirrors during a wait, and rooms with thousands of grants.

## The changed tests, rules and promises

| Change | Judgement |
| --- | --- |
| P1 and P4 in `docs/promises.md` | Stricter. |
| `TestBannedGuestWhoRedeemsAgainWaits` | Still an exact count. That a guest's ban uses no control event was given up on purpose. |
| `TestOnlyAHigherLevelEndsAModeratorsSilence` | As strict: the request must still fail, with one exact code. |
| `verifyFinalStage` | As strict: the queue must still have every resident. It had relied on a silenced user getting the floor by a hand. |
| `TestWinnersDependOnNoOrderAndSurviveAReload` | Silences moved to `TestSilenceDependsOnNoOrderAndSurvivesAReload`. That has one origin, on which their rule does not depend. |
| `TestSilenceOvertakesTheFetchOfItsStream` | Stricter: no relay can deliver the silence. |
| `TestBannedModeratorLiftsNoRestriction` | It has the script's verdict and adds the silence. It omits the script's control, the account's unban. The script passes once it accepts the unsaved answer. |
| The ports of a removal, a ban and a lock in a cut | They keep the scripts' triggers and verdicts. |
| The simulation's clients and `runCommand` accept the unsaved answer | As strict as before, when an unmirrored receipt was a success. The clients' new check of a success is off in tests of two servers. |
| `unsaved_success`, `isDurable`, receipts without an event | Stricter. `not_mirrored` also judges an unsaved answer. |
| `mayHaveLostBan` | Stricter for an unmirrored answer, which was excused for good. If a disk loss precedes the first success, a return is now excused for 10 s more, and on a server without a path. That is the catch-up allowance, although the banning server needs none. |
