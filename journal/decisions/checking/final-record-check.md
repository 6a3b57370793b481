# The record check of the last build

A model that wrote none of the product ran this on commit 1bfecea1, on a shared machine. Unchanged `rollcall serve` processes served the Go SDK and the API.
The two drivers and their checkers derive from earlier testers', share no code with `rollcall-bench`, and are not in this repository.

## Runs

| Driver | Runs | Servers | Load |
| --- | --- | --- | --- |
| History, checked after the run | 20, of which 3 repeat a schedule | 3 to 5, of 1 to 7 voters and up to 8 nodes for devices, behind a packet router | 10 to 14 calls with churn, vanishing devices and moderation |
| Stage | 17 | 4 or 5, one or two of them of three nodes | 14 rooms with random requests, and 6 in which guests knock, speak, lose the floor and are removed |

In 97 minutes they had 14,106 memberships and 326 faults: kills, power losses, pauses, cuts, wipes and rollbacks of servers and nodes. A seed fixes only the faults, and only of the first driver.
That driver had 200 answers "in force here, not saved yet", and held each to the limits of a success unless its server later lost its disk. The second repeats such a request.

| Promise | Checks | Promise | Checks | Promise | Checks |
| --- | --- | --- | --- | --- | --- |
| P1 | 258,362 | P4 | 684,387 | P7 | 491,308 |
| P2 | 12,136 | P5 | 8,073,093 | P8 | 7,166 |
| P3 | 812,451 | P6 | 24,075 | P9 | 70,887 |

P5 counts each decryption twice, for its success and its plaintext, also in an allowance. P7 includes a search of the servers' files for the raw bytes of 52,414 media keys.
No run lost an acknowledged event that had a copy, returned a final leaver, decrypted a wrong plaintext, or broke P4, P7 or P9.

**Planted faults.** The history checker caught 31 of 31 changes of a record, which cover P1 to P8, and a key that was written into a data directory. The check of the stage's record caught 5 of 5.

## Violations

| Runs | Report | Verdict |
| --- | --- | --- |
| 4 | P3: a device that asked to join during a cut added a leaver just after the heal, 10 times | [Known](../../../test/known-issues/leaver-listed-after-a-heal) |
| 2 | P3: after all nodes of a server were wiped and down for 18 and 24 s, `WatchRosters` first answered 11.0 and 10.2 s after the start, and 7 s after `/readyz` | New, and now a known issue. Not traced. The first had starved cores, and its repetition passed |
| 2 | P2: after their server's outage of about 42 s, devices listed a silent member for up to 67 s | Within the 10 s after their attachment; this checker allows 5 s. Devices keep absent members for one grace period |
| 1 | A roster stream took 5.8 s to reopen after its leader's isolation, at a round trip of 600 ms with 3% loss | Over this checker's own limit of 5 s. Not traced |
| 1 | P5: one frame failed 0.1 s after the sender's server had closed the call for the receiver | The checker's error |
| 1 | A stream added a member 31 ms after `GetMembershipStates` had given its leave, and dropped it 64 ms later | The checker's error: it ordered the answers of two connections |
| 4 | Late joins, rosters and keys, and muted senders: 95, 249, 801 and 16,573 reports of P1, P2, P3, P5, P6 and P8. In the last, leaders changed for 2 minutes, and 3 devices lost their leases | Starved cores, see below. Of the known kind "starved machines have had collapses" |

**The starved runs** shared three cores with four to six other federations, or six cores with a test suite. The drivers' router was on those cores too, so the product's part is not separated from the router's.
Two have one schedule on 17 nodes, and the worse of them failed before its first fault. Alone on three cores, it passed one further run, which the totals omit.
The schedule of the third had only the late stream above in one repetition, and passed another. The fourth has no seed.

## The preparation

24 runs on commit 39fad782 showed the leaver after a heal twice, the silent member once (64 s), and late joins or keys in three starved runs, one of them with that schedule on 17 nodes, which did not recover before its end.
One report was the model's error: a demotion restores the silences that its moderator has lifted, as documented.

## Not checked

Calls of over about 30 devices, the TypeScript SDK, LiveKit, mixed releases, hostile servers, P9's refusal of old SDKs, and keys in a server's memory. A power loss here drops no unsynced write.
