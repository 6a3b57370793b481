# What the checker excused, and what the schedules never drew

A model that had written none of these rules compared them with the text of the promises. Its own changes have had no such review.

## The wait for mirrors

**Found by** a model reviewer of 224cfdd. The promises excuse a server that lacks its database, or knows it to be old, only for staying unready
until it has heard each mirror. The checker excused more:

| It excused | Now |
| --- | --- |
| A rolled-back server from its first contact with any peer | From its first contact with a peer that a lost write can have reached, over any chain of servers |
| Every settled rule, P6's included, while the server served and one mirror was down | Only while its roster stream is broken, and for the usual 10 s after |
| The time until all mirrors were connected at once for 10 s | Until each has been, in any order |

The timeline came from the planned faults alone, and could not know whether a server served. It now takes that one observation. The tests are in
`restores_test.go`. `TestDiskLossDelaysProtectionOnlyUntilTheJoinIsListedAgain` has its partition of 6.5 s back.

Two tests of the mirrors had become weaker too. `TestMirrorThatRestartsTooVerifiesTheLogUnlessItLostItsDisk` now lets the rolled-back mirror recover, and
fails again without `markHeldLogsIncomplete`. The harness fails a test whose `Run` ends during a commit.

## Two errors of the checker

Both corrections accept a history that the checker used to refuse.

- **Seed 52700159 of `TestMultiDiskSchedules`**, `member_returned`. Two servers had a ban, and both were wiped before the member's home server ran
  again. P1 keeps an event "while one other copy survives", and none did. P3 forbids a return after "its leave", which only the home server records. The
  checker excused a lost ban only if it was unmirrored. It now also does if its mirrors may have lost it and no server that showed it has kept its disk:
  `TestMemberMayReturnOnlyIfEveryCopyOfItsBanIsLost`.
- **Seeds of `TestShortPauseSchedules`**, `wrongful_leave`. The checker subtracted every pause of under 1 s from a keep-alive gap, so
  dozens of them protected a device that no keep-alive had come from for 20 s. P6 covers gaps "under 15 s", and a device that reaches its server "within 5 s
  of its return". These devices did neither. The subtraction now ends at 4 s: `TestRunOfShortPausesExtendsAKeepAliveGapByAtMostFourSeconds`.

## The older excuses

| Excuse | Verdict |
| --- | --- |
| No `ghost` rule on devices | Added: `TestDeviceMayNotAddADepartedMember` |
| "Draining" meant any leave in 15 s (cf50448) | Narrowed to 100 leaves, the least at which a sender delays its rotation |
| 10 s more for a pair that loses a node (4138dfe, d9ffaac, e6ffaeb) | As strict. P8 exempts that node's devices from P5 "until they are settled again, which is within 10 s". A pair that was overdue before the loss still fails |
| Interrupted pairs are left out of a join (1efa416) | As strict. P5 holds "while a sender and a receiver are attached", and `key_missing` checks each frame once they are settled |
| A lost ban binds no later join (84724f6) | As strict. P4 binds senders "connected to the banning server throughout", and that server was down for its disk loss |
| Ratchet steps are tried for 8 senders (a1d9df2) | As strict where keys derive as specified: `key_used_after_leave` follows every generation of every sender. The probe looks only for a fault of the derivation, which all senders share |
| Keep-alives to a lost node are a gap while the device cannot dial (d835706) | It was wider than P8. The leave is now the violation `blocked_device_removed`. 2 of 400 node and coincident seeds showed it; it is the known issue `blocked-device-loses-its-node` |
| Rejoins after a rollback or wipe, and the later protection (0360782) | They were wider than the promises. After an outage of at most 12 s the leave is now the violation `rejoin_after_short_outage`. 1 of 1,300 seeds showed it; see `rollback-past-a-join` and [the offline device](../recovery/unproven-leases.md) |
| A server that lost a leave with its disk could list the member again on a third server's word | Removed while the home server has the leave, since [that bug](../memberships/lost-leave-of-a-peer.md) is fixed. **Still wider than P3** if the home server has lost it too, as in `snapshot-revives-a-membership`: without that, seed 14 of `TestMultiDiskSchedules` fails in every run |
| Overlapping faults of nodes are judged without the timed rules (0eb0413) | [Narrowed](#overlapping-faults-of-nodes) to one rule, and to the wipe of a whole server. Both are **still wider than P8**, since the checker cannot see when a majority votes |

The rules of P1 and P3 still do not demand a membership on the rosters that `blocked_device_removed` or `rejoin_after_short_outage` covers, so one loss is one violation.

## Overlapping faults of nodes

The timed rules were off from the start of each overlap until 20 s after it. With every rule, 9 of the seeds 1 to 250 failed:

| Seeds | Cause | Now |
| --- | --- | --- |
| 8, 27, 35, 99, 137, 249 | `falsely_mirrored`. By their timelines, the server was serving while the checker took it for down: a wiped node voted again early, or there were more faults than nodes | Excused in that time |
| 119 | All nodes were wiped, and one was then isolated. The log shows that they waited for it, so no majority voted | Excused after such a wipe |
| 124 | A bare majority without its mirrors served after 10.8 s | Fails: `bare-majority-starts-late` |
| 98 | [A new bug](../nodes/bare-majority-keeps-a-silent-device.md), which the excuse had hidden | Fixed |

Of the 200 seeds from 73600000, seven failed. Two showed [another bug](../nodes/bare-majority-holds-its-calls.md), which is fixed. By their logs, the others (6, 35, 159, 184 and 185 from that base)
are `bare-majority-starts-late`. In three of them a node had kept running, a trigger that the issue's description lacked.

The test reads only the report's examples, three for each rule. That was so before too.

## Quotas with idle rooms

`TestRandomMirrorFaultsLoseNoEventOfAnIdleRoom` had no quotas. It also read every room at each step, which loaded them all before any disk loss. It now reads them only after a start, and also draws quotas, later erasures,
a rollback and a mirror's wipe. A quota in MiB is too coarse for its logs, so `server.Options` has one in bytes.

The 200 seeds from 71000000 pass, with 515 stopped mirrors and 97 released copies. At f104dce, with only that option added, 12 of them fail: the server is ready without a mirrored record. Of the first 100 seeds, 29, 33, 39, 48, 84 and 98 fail there,
so this test runs 48 by default.

## New schedules

`TestModerationSchedules`, `TestModerationDiskSchedules` and `TestShortPauseSchedules` are new, and existing seeds draw what they did. None has a room of version 2.

The first model of the moderation rules failed 21 of 1,000 seeds by its own errors. It let two concurrent locks defeat each other (4), and refused a moderator's
repetition of an equal's level (17), which the server acknowledges without effect, so that a promotion can be retried. It was also too lenient: a promotion
of its sender released a ban, and nothing required a revocation. `TestModerationModelRefusesLostAndRevokedRequests` has cases for the locks and both leniencies. The stricter model then failed 1 seed, because it held a leave binding whose join was revoked.

| Mutation | Failing seeds of 16 |
| --- | --- |
| The least restrictive value wins | 1 |
| Nothing revokes an event | 2 |
| A former listener encrypts at once | 4 |
| An empty room counts as current | 12 |
| An idle room answers before its peers have | 9 with the round `runIdleCatchUp`, and 0 without |
| An idle room is unloaded before a cut-off peer has its ban | 6 with the round `runIdleBan`, and 0 without |
| A ban is not pushed while the call is empty | 0. The peers still have it within 10 s, with no read |

`TestNodeDiskSchedules` draws failing reads, but its 16 seeds never read a table during one, since its rooms stay loaded. The moderation schedules first
unload the room and restart the nodes. With eight rounds, 11 faults in 16 seeds then met a read.

The scenarios of three old seeds are files in the simulation's `testdata`. Each passes 10 of 10 runs.

| Seed | File | Failing runs of 10 at f104dce |
| --- | --- | --- |
| 9900872 | `distant-peer-in-a-failover.json` | 7 |
| 52700159 | `ban-lost-with-two-disks.json` | 10, by the checker's error above |
| 52700177 | `failover-during-partial-renewals.json` | 8 |

## Runs of new seeds

| Schedules | Seeds | Failures |
| --- | --- | --- |
| Moderation | 1,000 from 61400000 | None |
| Moderation with disk faults | 60 from 61600000 | None |
| Nodes | 1,000 from 61400000 | 61400581, 61400657 and 61400957, all `blocked_device_removed` |
| Short pauses | 100 from 61600000 | None |
| Single disk and several disks | 150 of each from 61100000, and 300 of each from 61500000 | [61100135](../memberships/revoked-first-join-not-told.md) and [61500020](../overload/joiner-backs-off-after-a-pause.md), both fixed. 61100009 is the known issue `wipe-before-the-first-copy`, and 61500094 is `rollback-past-a-join` |
| Single disk, several disks, nodes, coincident actions, short pauses, disks of nodes, moderation | 80 of each from 73500000 | None |
| Mirrors, moderation | 200 of each from 73600000 | None |
| Low thresholds, nodes, coincident actions, moderation, moderation with disk faults | 100, 80, 60, 50 and 12 from 73700000 | Node seed 73700007, with `blocked_device_removed` |
