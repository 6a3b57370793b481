# Three leads from runs on one machine

Each was seen once on real processes of release 0.3, and was reduced in the simulation, where computation takes no time.

| Lead | Reduction | Result |
| --- | --- | --- |
| After an outage of 5 minutes, vanished members stayed in their home devices' rosters for 9.99 s of the 10 s allowance | One server's outage, with a vanished member. The last device lost it after 9.02 s in a small call, after 9.36 s among 150 senders, and after 10 s among 130 listeners | **Confirmed and fixed.** The grace period takes 9 s, and a large call's listeners then waited up to 950 ms for their idle write. A removal at the end of a grace period is now written at once, and arrives within 9.5 s. `TestLongOutageSchedules` had passed 60 seeds before, since its calls are small. |
| Under overlapping crash loops of three servers, a starting server listed a member 6.2 s after its leave, and 87 live members expired on a peer | `TestCrashLoopSchedules`, seeds 900000 to 900059; and 910000 to 910029 with 150 devices in the wide call | **Not reproduced.** The first half resembles seed 202414 of [the campaign](../checking/seed-campaign.md), which is [a limit](../../../test/known-issues/leaver-listed-after-a-heal), but that needs a cut. The campaign's fixes for rosters that differed in crash loops may have removed the second. |
| A fifth of the servers restarted together beside a large hall, and P1 and P3 broke | `TestProviderOutageSchedules`: 3 of 15 or 4 of 20 servers with adjacent names, two thirds of them by a power loss, seeds 900000 to 900059 | **Not reproduced.** A recovering mirror serves what it has, so adjacent servers do not deadlock. The calls have at most 25 devices, so the saturated machine remains a possible cause. |

A fourth case of the campaign, a leaver in the first roster after a heal, has no fix. Omitting the entries of a silent origin from a new roster breaks the agreement of a server and its devices during a cut.
Dialling before each answer only moves the moment before which the heal can come.
