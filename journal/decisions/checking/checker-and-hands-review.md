# Review of the checker, the changed tests, and the fixes of rosters, disks and hands

A model that wrote none of the changes read those from c8c09931 to ba2cfeb4 and the changed tests up to da365e31, and ran real processes at dfd20d8c and with its own fixes.

## The checker and the simulation

| Change | Verdict |
| --- | --- |
| A stream's leave supersedes an addition that it withheld (9faf170c) | It follows P3, which forbids that addition. A late stream and a device that keeps the member still fail at 10 s, and both bounds have a test |
| A rolled-back server is no copy of a leave that it showed after its snapshot (e3099ca0) | It follows P1, which needs a surviving copy |
| No roster is judged for a member before its join request (396b82c9) | Right: the interval that it drops has no member |
| A power loss drops the rest of a closed connection (e3099ca0) | A harsher fault. A crash still delivers it |
| The fsync of a store's close is not delayed (e3099ca0) | Slightly lighter, and needed, since virtual time stops at that mutex. A slow close is not simulated |
| Seed 14 lost its waiver of 10 s for `member_returned` (fc353493), and got one of 2 s for `ghost` (39fad782) | Shorter, but it covers a rule that the seed had to keep before. It names an [open bug](../../../test/known-issues/leaver-listed-after-a-heal) of P3, and is no fix. It was kept, since the seed otherwise fails in about 1 run of 12 |
| Seed 8 has its full load delays and a waiver of 2 s (fc353493) | **Tightened.** The waiver also covered runs with loads of under 6 s, which had to pass before. It now needs a longer injected delay in that run. **Widened** by one rule, `departed_member_kept`: in 1 of 450 logged runs, the loading server also had a leave that its peer lacked at the same instant. One of 30 other runs failed, and its output was not kept. All 55 violating runs had such a load, which the earlier test never injected, and the 288 without one had no violation |
| The README no longer said that a joiner behind a thin link can list a leaver (fc353493) | **Restored,** for a cut of the direct path. Two of twelve simulated runs still add one, and the real processes that showed it were not run again |

### A second check of the waivers

Another model repeated both seeds at 1bfecea1, and kept all output. **`departed_member_kept` in seed 8 is the [slow load](../../../test/known-issues/slow-load-delays-a-roster) (K97), and its waiver is right.**

| Runs | Result |
| --- | --- |
| Seed 14, 200 | No failure. 13 had the waived `ghost`, at 99.6 s |
| Seed 8, 200 | No failure. 14 had waived violations, at 38.1 s, and none had `departed_member_kept` |
| Seed 8 with load delays forced in a temporary build, 646 | No failure. One had `departed_member_kept` |

In that run, server 2 recorded a leave at 25.136 s and was killed 23 ms later. Its next run lasted 0.6 s. After the start at 28.1 s, its load was still running at 45.11 s and had ended by 45.4 s,
and server 1 removed the member at 45.22 s. So the leave waited for the load. The violation came with `member_missing`, in the same call and at the same instant.

The failure whose output was lost did not recur, and its cause stays unknown. The waiver's threshold of 6 s has a small margin: the shortest load seen with a violation had 6.4 s of injected delay,
and 133 runs with loads forced near it, but of at most 6 s, had none.

## Changed and deleted tests

| Test | Verdict |
| --- | --- |
| Unproved bans: a moderator of level 100 demotes instead of the owner, in four places | As strict for a revocable demotion. The owner's has the opposite result by design, in `TestOwnersDemotionEndsTheUnprovableBansOfAServer` |
| Expected failures of a withheld lock, two branches of a log and two sponsors | Each is now a regular test, equal or stricter. `TestOneSponsorLeavesARateForAnother` has only moved |
| Expected failures of a wrong clock, a replayed mark and a suspend | Each has a narrower trigger, and its former case is a regular test |
| `TestMarksOfOneAccountShareABudget` expects 288 dials instead of 256 | Still exact. The 32 are the new reserve |
| `TestOnlyTheLatestCallTurnsSendingOn` | Stricter. The first 30 seeds keep their actions |
| `time.test.ts` reads the clock after a backward step, and expires a key after 0.5 s instead of 5 s | It no longer requires that such a step has no effect, since P4 needs the key to end. That [costs a mute of one round trip](../../bugs/sdks/backward-step-hides-a-suspend.md), which P5 does not excuse |
| `webrtc.test.ts` extends its 10 s for a video track until its sender has encoded 20 frames, and waits for its counts of packets and frames | Looser only for a starved encoder, which precedes the SDK's transform. Audio keeps 10 s, and the lockout is observed for at least as long |
| The TypeScript checker's run counts a lag of 0.5 s in five turns of its own event loop as a fault, instead of a stall of 1 s (3184fab0) | A wider excuse, within the promises: that loop runs the devices, whose round trips then near 1 s. P4 and P7 are never excused. On a busy machine the run checks less |
| All other changes | New cases, or renamed and added fields |

## Runs

In each run of the queue, four members of two servers raised their hands, and two of them vanished. The last row had only one server's two.

| Fault | `ListHands` failed for |
| --- | --- |
| None; a cut or a crash of the peer for 40 s; a restart or a pause of 2 or 20 s; a failover | At most 0.5 s |
| A restart or a pause of 40 or 70 s | 9 s, with the new refusal |
| A restart beside that of the peer, or beside a paused peer | 5 to 7 s, with the earlier refusal of every roster read |
| A restart of 40 s with no other server in the call | 9 s, likewise |

So the next speaker is refused only within the allowance of an outage. The fix of rings was only read.

| Run | Result |
| --- | --- |
| 63 starts after a crash, with `EIO` from one of nine system calls at seven positions; 45 had an injected error | No confirmed room or ban was lost. An error in syncing the configuration or in first opening the data directory still ends the process, with its cause, so the changelog's sentence is narrower now |
| A disk loss beside another server's restart, at four offsets | All rosters agreed within the allowance, and a device that resumed after 4.5 s kept its membership. At one offset the third server hid it for 1.6 s, which it did not before: that is [the stated cost](../../bugs/memberships/wiped-peer-lists-a-lost-leaver.md) |
| 16 town halls on four servers, with 23 random faults | No violation |
| Three servers of 3, 5 and 1 nodes, twice, with four disk losses beside cuts | No violation of P4 or P7, and equal final states. In the examples that I read, a returning member had been [removed on two servers that both lost their disks](../../../test/known-issues/short-outage-loses-a-removal), and late rosters and joins fell into a wait for mirrors |

## Found and fixed

- [A lost response used up a guest link](../../bugs/sdks/lost-response-uses-up-a-link.md). Across a restart it still does.
- [A lowered hand stayed in the chair's list](../../bugs/pages/lowered-hand-stays-listed.md).

## Leads

- In the first run with disk losses, one server's stream lacked one room's members for the last 79 s. That room had no moderator there, so the server may have left it, which that checker ignores. The history was not kept, and the second run did not repeat it.
- A server that loses its disk drops an unresumed member of a restarted peer from its devices as `OUT_OF_VIEW` until the resume, as it did before.
- Only read: the wait for a queued renewal, the backlog of a replaced link, the bound of a replay, the deferred anchor, the series of pauses, and relays over an avoided path.
