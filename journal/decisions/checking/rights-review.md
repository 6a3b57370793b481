# A review of final reasons, ended rights, closed notices and shares

A model that wrote none of them read the changes for [binding removals](../roster/binding-removals.md), [ended rights](../roster/ended-rights.md), [closed notices](../interfaces/closed-notices.md)
and [shares](../interfaces/shares.md), and tested them on real processes.

## Finds

| Find | State |
| --- | --- |
| [One account's guests used up a node's connections](../../bugs/overload/guests-use-up-the-connections.md) | Fixed |
| [A second withdrawal returned an earlier invitation](../../bugs/moderation/second-withdrawal-returns-an-invitation.md) | Fixed |
| [Release 0.4 returned a floor that had ended on the others](../../bugs/moderation/previous-release-returns-a-floor.md) | Fixed |
| [An admitted account could not leave before its server had the room](../../bugs/moderation/admitted-account-cannot-leave-before-entering.md) | Fixed |
| [Release 0.4 hid an unbanned guest who had joined before it](../../bugs/moderation/previous-release-hides-an-unbanned-guest.md) | Another review fixed it meanwhile |
| [Release 0.4 queues a silenced user's hand](../../../test/known-issues/previous-release-queues-a-silenced-hand) | Open |

## Runs

| Run | Result |
| --- | --- |
| Random requests in 16 rooms on 4 servers, with 23 cuts, kills and pauses | One report, of a silenced user's hand, which the checker still expected in the queue |
| 12 rooms, with a server of three nodes, and 18 cuts, kills, reboots and wipes | No violation |
| 16 rooms with frequent demotions, closings, locks and bans: 2,372 requests and 17 faults | No violation |
| Conflicting moderation in 18 halls under cuts, pauses and kills | No disagreement, and no return after a final reason |
| The same in 12 halls beside release 0.4 | Only the silenced hands differed |
| 14 rooms on 4 servers, of which two alternate between the releases at each start, with 22 faults | The silenced hands, and one return after a final reason, when both the reporting and the home server ran 0.4 |
| 40 users' invitations against a model, for 25 rounds with outages, restarts and wipes | No violation |
| A link of 25 s through a kill, a wipe, a failover, and a rollback with and without a wipe | It expired after 25.0 to 25.1 s |

**Wrong guesses.** I expected a ban that a partial demotion revokes to leave its binding removal in force, and so to end the call, but the device was in the call afterwards.
I also expected a replay by release 0.4, which does not convert a link's new reading of the elapsed clock, to change its lifetime.

## The changed tests

| Change | Judgement |
| --- | --- |
| Three known issues became regular tests | Their bodies are unchanged, and `verifyEndIsFinal` now covers every final reason |
| `TestLostParentsDelayABanByTwoSecondsButNotItsLockout` expects `ENTRY_EXPIRED` | Its limits are unchanged, and a final reason would be wrong there |
| `revokeKickDuringCatchUp` expects `LEASE_EXPIRED` instead of a kept membership | P3 needs that. `TestRevokedExclusionEndsTheMembershipAndNotTheStay` checks the rejoin |
| Three counts of events or exclusions rose by one | They are still exact |
| Expiries use a downtime instead of a step of the wall clock | As strict, and one also checks that a wrong clock deletes nothing |
| `TestEveryServerAppliesTheGuestRule` keeps the direct guest | It follows the new rule |
| The town hall's schedules excuse every later join of a guest who once entered directly | **Weaker**: they no longer check that a removal ends that admission. `TestDirectAdmissionEndsLikeAModerators` now does |
| The ports of three scripts that expected a success for a restriction in a cut | Their assertions are as strict, but **two cases were missing**: a guest of a public room, and an account behind a lock. `TestReversedExclusionReturnsNoOtherAdmittedUser` has them |

The three scripts pass on real processes once they accept the answer that a restriction is unsaved.

## Not tried

- Wrong wall clocks on real processes, and calls of more than 20 devices.
- Each guest has an account's request rate, so many guests of one account may overload a server. Waiting knocks and idle HTTP connections have no share of the connections.
- A guest who once entered directly, was removed, and knocked again under `direct` counts as entered when the rule becomes `knock`.
- A server that ignored a binding removal during a rollback applies it after its next upgrade.
