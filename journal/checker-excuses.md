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
| Rejoins after a rollback or wipe, and the later protection (0360782) | They were wider than the promises. After an outage of at most 12 s the leave is now the violation `rejoin_after_short_outage`. 1 of 1,300 seeds showed it; see `rollback-past-a-join` and [the offline device](unproven-leases.md) |
| A server that lost a leave with its disk could list the member again on a third server's word | Removed while the home server has the leave, since [that bug](lost-leave-of-a-peer.md) is fixed. **Still wider than P3** if the home server has lost it too, as in `snapshot-revives-a-membership`: without that, seed 14 of `TestMultiDiskSchedules` fails in every run |
| Overlapping faults of nodes are judged without the timed rules (0eb0413) | Narrowed to the time from the start of an overlap until 20 s after it, and **still wider than P8**. The checker cannot see when a majority votes |

The rules of P1 and P3 still do not demand a membership on the rosters that `blocked_device_removed` or `rejoin_after_short_outage` covers, so one loss is one violation.

With every rule, 9 of 200 overlapping schedules failed, and none was traced in the logs. By their timelines, five had a bare majority that was up to 1.3 s late, as in
`bare-majority-starts-late`. In four, the checker had assumed wrongly whether a wiped node had its vote back. With the narrowed excuse, 300 seeds pass.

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
| An idle room answers before its peers have | 0 |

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
| Single disk and several disks | 150 of each from 61100000, and 300 of each from 61500000 | [61100135](revoked-first-join-not-told.md) and [61500020](joiner-backs-off-after-a-pause.md), both fixed. 61100009 is the known issue `wipe-before-the-first-copy`, and 61500094 is `rollback-past-a-join` |
