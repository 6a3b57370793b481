# New seeds of every simulation schedule

[1,000 new seeds of the town halls](#town-halls) pass. For the older schedules, the aim was 1,000 passing seeds of each. **It is not met:** the kinds of failure in the last table remain. A model ran and traced all of this. Campaigns 2 to 5 were stopped early, the first three of them to include fixes.

| Campaign | Commit | Schedules | Seeds | Runs passed | Runs failed |
| --- | --- | --- | --- | --- | --- |
| 1 | 58a28940 | 6, with nodes or disks | 200000 to 200299 | 1,789 | 11 |
| 2 | 33e2b7be, with the first change of the checker | 14 | 201000 to about 201270 | 5,267 | 23 |
| 3 | The early vote, before it was rebased | 12 | 202000 to about 202530 | 9,489 | 11 |
| 4 | 19729d9d | 8 | 203000 to about 203640 | 5,067 | 13 |
| 5 | c4b01c2e | All 17 | 204000 to about 204590 | 14,582 | 18 |

The 270 scripted tests ran 10 times each at idle priority, on the commit of campaign 2. One could not open its scenario from the runner's directory, and no other failed or hung.

## Faults of the product

| Seeds | Symptom | Cause and fix |
| --- | --- | --- |
| Snapshot 202270 | A ghost that was sent keys (P3, P4) | A server refused the resume of a join that it had lost, and a late mirror returned that join. The refusal now leaves a tombstone. |
| Random 201090, crash loop 201043 and others | Rosters differed for up to 17 s | The wait for a throttled browser took the last full renewal for the last one. It now needs proof that no peer shows the entry. |
| Snapshot 201019 | The same, for just over 10 s | A start of 9 s asked for forwarded renewals only afterwards. Its peers now send them unasked. |
| Crash loop 203603 | The same | A lost link made a server forget that it hides an absent entry, so it stopped asking for it. |
| Random 204430, multi-disk 204548 | A `ghost` in the first snapshot of a new membership | A cut-off server fired a lease, lost its disk, and showed that member as unresumed. After a known loss, a new membership now waits for its call's unresumed members, which costs a join up to 10 s. A grace period of over 10 s still shows them. Hiding them instead passed the tests, but devices then removed a live member that resumed 3 s late. |
| Overlapping 200038, 201153, 202017, 202516 and others | A bare majority served late | [The early vote](../failures/early-vote.md) |
| Nodes 200043, multi-disk 200266 and others | A join ended as `REPLACED` after a reboot | [The downtime is now measured](../roster/reboot-downtime.md). |

## Faults of the simulation and the checker

| Seeds | Fault | Change |
| --- | --- | --- |
| Overlapping 200006, 200045, 201114 | An upper bound of the time without a majority served as a lower bound | `cut_off_member_kept` and `falsely_mirrored` need faults in effect on a majority. The latter lost its excuse. My first version missed that a fault may find no follower. |
| Overlapping 201060 | `join_late` counted a peer whose server waited for its mirrors | A pair is late only once its servers are settled. |
| Crash loop 203077 | A rollback soon after a reboot counted as unknown, although the marker showed it | Both cases are allowed for. |
| Short pauses 203009 | An isolation that ran into a wipe was no part of its outage | It is, like one that follows a wipe. |
| Overlapping 204239, 204357 | A wiped node counted as a voter although no leader had existed since | Its 10 s count from the return of a majority. |
| Long backlog 202349 | The link's queue drained at the old rate for longer than the test waited | The test waits for an event behind the queue, and then for 10 s instead of 20 s. |
| None | A purge could stop virtual time on a mutex of Pebble | A purge ends the delay of the fsync in progress. Six tests no longer disable that delay. |

## What remains

Partly superseded by [lost joins](../roster/lost-joins.md) and [the remaining answers](../failures/remaining-answers.md), which fix 510713, 530063, 203271 and the unmirrored joins.

At ef4acf39, `TestNodeSchedules` passed **995 of the seeds 510000 to 510999**. It then drew nodes that only serve devices, key links, lobbies, speakers, summary rosters and room version 4.

| Seeds | Violation | Cause |
| --- | --- | --- |
| Nodes 510832 | `key_missing` | A fault of the checker, since fixed. It forgot the holders of a muted speaker's generation as soon as the next one was created, and the speaker used it 3.8 s later. The 20 s of retention now count from that creation, and the seed passes. |
| Nodes 510713 | `roster_unavailable` for 10.8 s, in 2 of 3 runs | The leader was wiped while both device-only nodes were paused. Its successor was ready after 0.5 s, but the benchmark's roster stream reached a running node only after 10.8 s. That fits one timeout for each paused node, which was not confirmed. |
| Nodes 510406, 510606, 510675 | `blocked_device_removed` | [A stated limit](../../../test/known-issues/blocked-device-loses-its-node) |

Overlapping 9027 had [a late refusal of a forwarded renewal](../../bugs/memberships/lost-leave-of-a-peer.md), which e34d2195 fixes. With a draft of that fix, 100 runs of seven other schedules passed (seeds 520000 to 520019).
`TestOverlappingNodeSchedules` draws no device-only nodes, lobbies or speakers.

At e34d2195, five other schedules passed 327 of 330 runs (seeds 530000 to about 530069). The last two rows fail at ef4acf39 too.

| Seeds | Violation | Cause |
| --- | --- | --- |
| Coincident 530015 | `blocked_device_removed` | The same limit |
| Overlapping 530063 | `roster_unavailable` for 63 s | By its log, a fault of the checker: one of three nodes was wiped and had no leader to copy from, and a second was paused. The server was ready 0.8 s after that pause. |
| Snapshot 530059 | `roster_unavailable` for 89 s | A fault of the product, since fixed, which 157a156a has too. Rebooted server 2 needed two of the mirrors 3, 4 and 5. It heard 3 at 46 s, and 3 rebooted at 67 s. At 92 s it heard 5, but 3's new inventory (`may_be_old`) replaced the first, so it waited for 4 until 120 s. An answer now counts for the whole start, as it already did if the mirror stayed down. The seed passes 3 of 3 runs. |

### From campaigns 1 to 5

These seeds were not played again. The generator has changed since, so they name other scenarios now.

| Seeds | Violation | Cause |
| --- | --- | --- |
| Random 201078, 204027; short pauses 203056, 203077 | `rejoin_after_short_outage` | Three lose the only copy of an unmirrored join, and in 204027 a wipe follows a long pause by 0.8 s. [P4 wins](../../bugs/memberships/memberships-that-cannot-be-kept.md), and the promises excuse neither. |
| Random 204391 | The same | The device was [offline](../../../test/known-issues/offline-device-and-a-short-disk-loss) from 7.7 s before a rollback with an outage of 9.9 s. Its resume stated a lease age of 27 s. |
| Low thresholds 203271 | The same, for an online device, in 2 of 25 runs | An answer states the keep-alive before the one that it answers, so the proof of a lease is up to 8 s old at a crash. With an outage of 12 s that is the whole lease of 20 s, and nothing is left for network delay. Here the outage was 11.98 s. A fix needs a fresher proof or a longer lease, and neither was built. |
| Coincident 200039, 200082, 203161, 203452, 204376; nodes 201189, 202251; overlapping 204535 | `blocked_device_removed` | [No fix over connections is complete](../../bugs/memberships/memberships-that-cannot-be-kept.md#a-device-that-does-not-read-loses-its-node), and P8 has no exception for it. |
| Overlapping 203013 | No leader for 73 s (P8) | A rolled-back node was elected while the only other holder of its lost entries was isolated, and was itself cut off before that one returned. The other two are then on [different branches](../../bugs/nodes/two-branches-without-a-majority.md), and serve 1.4 s after the heal. It fails 3 of 3 runs without the early vote too, because the timeout was 5 s: a node that has only ever led reports that it has heard no leader. With 8 s forced, it passes 3 of 3 without the early vote and fails 3 of 3 with it. So the early vote widens the trigger, from an absence of 5 or 8 s to one of 2.5 s. |
| Coincident 202411 | A join reached a peer after 5.17 s | The link that followed that peer's failover passed through a follower, which died 0.4 s later. The link's timeout is 3 s. |
| Crash loop 202414 | `ghost` | A server was cut off 3 s after its start, between a remote join and its hang-up. It served its first snapshot 9 s after that start: 5.8 s after the leave, 0.8 s after the heal, and 0.6 s before its first link was up. The member left 1.5 s later. The checker dates the addition by the snapshot and the connection by the heal, of which the server could not know. |
| Multi-disk 204548 | `rejoin_after_short_outage` | A wipe loses the only copy of an unmirrored join, as in the first row. |
| Low thresholds 204272 | A member was missing 10 s after a restart | Two servers started together, and each waited 8 s for a mirror and 2 s for its peers. It passed 10 repetitions. |
| Overlapping 204313 | `wrongful_leave` | By its timeline, a fault of the checker: it took the server for down, and so protected devices that were isolated from it for 17 s. |
| Snapshot 203170 | A join ended as `REPLACED` | Every peer restarted during the outage of 94 s, so [none measured it](../../../test/known-issues/reboot-refuses-a-waiting-join). The device had hung up, and its wall clock had stepped back, so both clocks dated the new join before the old one. |

With the marker's count of acknowledgements, seeds 800000 to 800059 of five schedules had 298 passes and two failures of the first two kinds above: snapshot 800024 and nodes 800004.

## Town halls

Each feature had a schedule, but none combined them, and none drew `guest_rule`, an account's knock or the removal of a guest. The town halls now draw these, guests on the stage, sealed messages, tickets, names and transfers.
Counting outcomes showed that my first version never made an account knock, because a lock keeps those who are in the call. New accounts now arrive under the lock.

| Commit | Schedules | Seeds | Passed | Failed |
| --- | --- | --- | --- | --- |
| df85db45 | The three town halls before these additions; guests, room lists, SFU; messages | 700000 to 700069 | 210; 210; 21 | 0 |
| Two drafts of b487652a | Town halls | From 701000 and 702000 | 214 | 6, in which my checker expected a kicked guest to return |
| A draft of ade08e74 | Random, multi-disk, nodes, node disks | From 700000 | 130 | 0 |
| b487652a and 2d9db21d, before their rebases | Town halls: 400 plain, 350 outages, 250 nodes | From 703000, 704000 and 705000 | 999 | 703164 |
| ade08e74, and 21c2645f for the last 310 | Guests, messages, room lists and SFU, 200 each; random, multi-disk, nodes and node disks, 150 each | From 710000 | 1,400 | 0 |
| 21c2645f | Town halls, divided as above | From 706000, 707000 and 708000 | 997 | 706220, 707205, 707236 |
| aca14110, with all fixes below | Town halls: 300 nodes, 350 outages, 350 plain | 709000 to 709999 | **1,000** | 0 |

No run had `blocked_device_removed`. Each seed below passes with its fix.

| Seeds | Symptom | Cause and fix |
| --- | --- | --- |
| Guests 5022 | `frame_undecryptable` | Both SDKs held an early frame for 5 s on a clock that may run 0.1% fast. They now hold it for 5,005 ms. |
| Plain 703164 | `AdmitKnocks` failed without a fault | A server's last knock ended while its admission was in transit. 564d4f23 had just fixed that. |
| Nodes 7002 | A summary still reported a sender as `cut-off` after the heal | Only listeners returned, and a summary lists none. A server's first member after the expiry of a sender now counts as a former sender. Clearing the cause when the count grows would hide a lasting cut in any large hall. |
| Plain 706220; outages 707205, 707236 | A refused guest could not knock for 6 or 61 minutes | A fast clock had dated the refusal, and then stepped back. A refusal with more than its minute left is now dated again. |

The resident who ignores the stage gets no ticket, because its proxy serves only WebSockets, and no ticket is requested from a server with a clock skew.

## Seeds from 810000

These ran on five cores while the takeover, the rosters and the steering changed, so each campaign took the newest commit. **No schedule reached 1,000 seeds.** `TestNodeSchedules` passed 466 of 466.
One seed of all 33 schedules costs about 115 core-seconds, and one of `TestNodeSchedules` 5. The join order has four runs for each seed, and the failover series two.

| Commit | Schedules | First seed | Runs passed | Runs failed |
| --- | --- | --- | --- | --- |
| 0b833afd | 30 for two seeds, then 10 | 810000 | 1,595 | 5 |
| f214a744 | 32 | 812000 | 1,334 | 1 |
| 9645594f | 12 | 813000 | 690 | 0 |
| f37a79cb | 20 | 814000 | 1,838 | 1 |
| b36b1a57 | 18 | 815000 | 1,001 | 1 |
| 08e6965e | 12 | 816000 | 879 | 0 |
| 0f60e303 | All 33 | 817000 | 1,302 | 0 |

| Seed | Violation | Cause |
| --- | --- | --- |
| Overlapping 810000 | `roster_unavailable` for 12.3 s after a start | **Fixed.** After a disk loss, `WatchRosters` waited for the leaves of the devices that never resume, and a failover delays those by 3.5 s. The wait now ends with the grace period itself. |
| Short pauses 810001 | `falsely_mirrored` | **Fixed** in [the checker](../../bugs/tests/test-review.md#a-third-review-of-the-checker-the-promises-and-the-scenarios). |
| Low thresholds 810026 | `ghost` | A fired lease was lost with its only copy, and a crash and a slow load followed. It passed 16 repetitions, so the path to the device is not confirmed. |
| Found by reading for that seed | A fired lease was resumed (P3, P4) | **Fixed.** The end of a slow load cleared the disk's mark of a loss, because a full renewal had preceded it, although that room's members were undecided. One more crash forgot the loss: `TestSlowLoadBetweenTwoCrashesForgetsNoDiskLoss`. My first fix also let a load prolong the time for reporting departures, which a test forbids. |
| Overlapping 810011 | `wrongful_leave` | A node was rolled back while two of five were away, and the server was out for 32 s. The promises allow a rejoin after such a disk loss. The checker counts only a node's wipe as one, and was left so. |
| Coincident 810074 | `blocked_device_removed` | The stated limit. |
| Slow takeover 936002, from another campaign | The same | Two of three voters died, and the device was stalled for 9.7 s after their return. Neither P6 nor P8 covers it, but the rule does not ask for a majority. |
| Large calls 812024 | `not_mirrored` | The round trip rose from 120 to 900 ms during 170 joins. With the mirrors' lane outside the link's window the seed passes 2 of 2 runs, and otherwise none. That was not kept, since the lane would then queue ahead of events on a thin link (P1). |
| Coincident 814002 | `key_used_after_leave`, also at 0b833afd | A wipe came 28 ms after a ban's commit, before any server or device had it, and the device resumed. That is [a stated limit](../../../test/known-issues/short-outage-loses-a-removal). With device latencies of at most 25 ms instead of 30, the seed passes. |
| Low thresholds 815041 | `rosters_disagree` for 15 s, in 3 of 32 repetitions, one of them at 0b833afd | **Not traced.** The home server was in a crash loop with slow loads. A server that started meanwhile lacked one member, which two others showed until 96 s. |

### Three seeds of release 0.4

| Seed | Method | Result |
| --- | --- | --- |
| Low thresholds 815041 | A log of each forwarded renewal and refusal | [Fixed](../../bugs/memberships/renewals-omit-a-loading-room.md) |
| Low thresholds 810026 | 80 repetitions passed at 0b833afd. With one fixed duration for each load, 5 of 13 durations had the ghost there | A device of the restarted server added the unresumed member when its room had loaded. With loads of 3.7 s that happens in 3 of 5 runs of release 0.4, and in 0 of 20 now, probably because [such a member is unproven](../failures/addition-age.md). Twelve smaller scripts missed it, so `TestDeviceGainsNoLeaverAfterALostLeaseACrashAndASlowLoad` plays the seed |
| Overlapping 810011 | The log | The election depended on the rolled-back node, so the server restored from its mirrors. That is a disk loss with an outage of 32 s, after which the promises allow a rejoin |
| Slow takeover 936002 | The scenario, since it did not fail again | A stalled device's node is killed, which is [K75](../../../test/known-issues/blocked-device-loses-its-node) |

## Injected load delays

Seed 8 of `TestLowThresholdSchedules` failed about one run in ten with `P3.member_missing`, once schedules drew past members. That schedule delays each step of a load by up to 100 ms, and a room with
80 more members has that many more steps. Of 66 runs, all 9 failures had 7.5 to 8.8 s of injected delay in one load, and none of the 48 with under 7 s failed. The delays of a room's loads now add up to at most 6 s in one run of a core. Before past members were drawn, they reached 1.7 s in 16 seeds.
A real load of over 7 s would break P3 after a restart in the same way.

## Seeds from 900000

These looked for regressions since release 0.4, for 28 minutes on four shared cores. Each of the 37 schedules ran 37 to 41 of the seeds 900000 to 900040, so **a fault of 1 in 100 seeds of one schedule could be missed**.
A run is one seed of one test. The busy hour was not run.

| Commit | Runs passed | Runs failed |
| --- | --- | --- |
| a787f15c | 301 | 0 |
| Three drafts of df94069c, the last two with its stricter checker | 219 | 0 |
| df94069c | 620 | 1 |
| b4bd4307 | 308 | 0 |

| Seed | Violation | In release 0.4 | Cause |
| --- | --- | --- | --- |
| Moderation 702, from another campaign | A kick lost to a concurrent invite | Passes | **Fixed.** [It was taken for a repetition](../../bugs/moderation/repetition-misses-an-unseen-change.md). |
| Town hall outages 900019 | `speaker_refused`, in every repetition | Fails too | **Open.** The receivers' server was cut off, and they [kept an expired guest with its former role](../../../test/known-issues/expired-sender-keeps-its-role). Only the error is wrong, since they had no key. |

## Seed 8 without its bound

The bound of 6 s on the injected delays lightened that seed's workload, so it is removed. Of 660 runs, 38 then had `member_missing` at 38.1 s, when the allowance of a start ends, and 21 of those also `rosters_disagree` by 39.4 s. None had another violation.
`knownFailures` allows exactly those, as [the open bug](../../../test/known-issues/slow-load-delays-a-roster).

| Fix, not built | Why not |
| --- | --- |
| One pass over the events instead of two | The second reads a cache, so it would halve only the injected delay |
| Serve the stored entries during the load | Without the graph no ban of the outage can be authorised, so the roster could list a banned member (P3) |

## Seeds from 1100000

| Code | Schedules | Seeds of each | Failures |
| --- | --- | --- | --- |
| Before the three fixes of rosters | Random, multi-disk, snapshot, crash loop, short pause, low threshold, slow and overloaded machine | 45 from 1100000 | Low thresholds 1100037, with `member_missing` like seed 8; not traced |
| 7109c57b | Multi-disk, snapshot | 477 from 1200000 | The six below, which fail before those fixes too |

| Seed | Violation | Cause |
| --- | --- | --- |
| Multi-disk 1200407 | `key_missing` | [Fixed](../../bugs/federation/held-link-hides-a-relay.md) |
| Multi-disk 1200132 | `cut_off_member_kept` | [Fixed in the checker](../../bugs/tests/checker-backdates-a-returned-member.md) |
| Snapshot 1200023, 1200260, 1200447 | `member_returned`, and in the last `key_used_after_ban` | By their timelines, a server banned a user during a cut, and [lost the only copy](../../../test/known-issues/short-outage-loses-a-removal) of that unsaved ban. It listed the member for 0.1 s, until the ban was repeated |
| Snapshot 1200139 | `member_returned` | A hang-up during a cut was [lost with its only disk](../../../test/known-issues/snapshot-revives-a-membership), and its server listed the member for 1.7 s |

So about 1 snapshot seed in 120 fails. In each, no surviving disk has the event, and the checker excuses no return.

Two campaigns of all 41 schedules had five failures in their first 3,668 runs, from the seeds 4100000 and 4200000.

| Seed | Violation | Cause |
| --- | --- | --- |
| Overlapping 4100048, town hall nodes 4100054 | `blocked_device_removed` | The rule of [K75](../../../test/known-issues/blocked-device-loses-its-node). Not read |
| Overloaded 4100068 | `member_missing`, `key_missing` | Not read |
| Multi-disk 4200013 | `roster_unavailable` for 11.2 s, and `wrongful_expiry` | A wiped server [restored over a thin link](../../../test/known-issues/restore-on-a-thin-link) of 64 kbit/s: 1.9 s for its links, 3.9 s for the mirrors, and a catch-up that timed out beside a peer that was wiped too. Its first response lacked two members for 1.2 s. It fails 3 of 3 runs at c8c09931 too |
| Coincident 4200008 | `wrongful_leave`, `wrongful_expiry` | [Open](../../../test/known-issues/rebooted-votes-shorten-a-lease). It failed 1 of 15 runs at c8c09931 too |

## A second failure of seed 14

Multi-disk seed 14 has a `ghost` at 99.6 s in 19 of 222 runs, and had it in 2 of 36 at c8c09931, whose waiver did not cover it. A paused server resumes, and reads an old renewal of a peer that is down. So that peer counts as cut off
only 4.5 s later, 0.7 s after its restart, and a stream that began before then gains its leaver. That is [an addition just after a heal](../../../test/known-issues/leaver-listed-after-a-heal), and `knownFailures` allows it in those seconds.
Dating such a message by its writing would end this case, and was not tried.

## All 41 schedules

One seed of each costs 143 s of CPU time, so 1,000 seeds need 40 core-hours, which were not available. At c8c09931, 3 of 2,896 runs failed, with seeds from 4100000. At d1f7684e, 5 of 4,169 failed, with seeds from 4200000:
the two above, Coincident 4200094 ([open](../../../test/known-issues/lost-ban-returns-a-member)), Moderation 4200072 (an error of the test's model), and Message 4200041 (`blocked_device_removed`, not read).
