# Review of the tests that changed since version 0.2

The changes since release 0.3 are [at the end](#since-release-03).

A model that had written none of them read each modified or deleted test, checker rule and model from f104dce to 1f10c72, and compared it with the promises. No scenario file has changed.
Another model [reviewed its own changes](#review-of-these-corrections).

## Weaker than before, and corrected

| Test or rule | What it had lost | Now |
| --- | --- | --- |
| The checker's limit of 4 s on [short pauses](checker-excuses.md#two-errors-of-the-checker) | A keep-alive that was sent during such a pause never counted. With the limit, a device that sent one every 4 s could be removed without a violation | It counts: `TestKeepAliveThatIsSentDuringAShortPauseProtectsTheDevice`. 150 seeds of `TestShortPauseSchedules` pass |
| `TestDeviceIgnoresALeaverThatItsRolledBackServerListsAgain` | Its predecessor's check that the rosters agree in the end | It checks that after the leaver has stopped. See below |
| `TestRestoredServerAdmitsNobodyWhomAWaitingModerationEventExcludes` | Rooms of the current version | It runs in both versions |

The second test fails with the old check alone, because the leaver resumes: both disks that had its leave were rolled back. It gets keys from the device that had missed the leave,
and the device that saw the leave disagrees with its server. That is the known issue `snapshot-revives-a-membership`, whose description had required that no other server or device saw the leave.

### Review of these corrections

| Change | Verdict |
| --- | --- |
| A keep-alive during a short pause counts | Correct, and only stricter. Its test fails with the old condition. A pause of under 1 s still only extends a gap, where P6's text gives a device 5 s from the server's return |
| The rosters agree after the leaver has stopped | Stricter than before, with 30 s where the predecessor had 35 s. It cannot have the predecessor's check while the leaver runs, which is the known issue |
| The restored server in both room versions | Nothing is weaker. The cases of version 3 show that a replayed ban or lock holds, but not the wait: with the room's checks of `HasPendingReplay` removed, two cases of version 2 fail, and none of version 3 |

## As strict

| Change | Reason |
| --- | --- |
| The wait for every mirror, in the checker and in the tests that now wipe a mirror or accept its loss | The promises excuse that wait, and the checker does so only while the server is unready |
| A member may return if every copy of its ban is lost | P1 needs one surviving copy, and no leave was recorded |
| `ghost` on devices, 100 leaves for a drain, the two new rules for rejoins | Stricter |
| The driver's roster stream and the runner's rollback | The driver no longer helps the stream off a lost node, and a rollback is as undetectable as before |
| `TestStalePowerLevelsAuthorizeNoBan` expects one ban to apply | The lower of two concurrent levels wins, so that ban is authorised. It still must not apply during the partition |
| The delays in an idle room, the refusals in a grace period and for an incomplete history, the browser's redials | Each asserts the exact new behaviour |
| Fewer users in the test of the quota, more senders in that of the outbox | They avoid a new limit, and the assertions are unchanged |
| One more round trip in `TestInterruptedCompactionsDoNotAccumulate` | It ensures that there is a compaction to interrupt |
| The model's TTL | P2 is checked with the longer TTL of version 3. In one run with that TTL, P4, P6 and `NO_GHOST` held too |
| The moderation model may drop a leave whose join was revoked | That is the [second rule](../../../docs/rooms.md#concurrent-changes), and the user is not joined either way |
| The tests of key retirement are deleted | The fix is withdrawn, and the original expected-failure test is back |

Each test of a fixed or narrowed known issue has a regular successor with its assertions. Five whose setup had changed also pass in their original text, 3 of 3 runs each: the lost leave of a peer, the
outage after a crash loop, the forked stay, the leaves beyond the quota, and the heal in version 2. Two differ for a reason:

- The resume in a second frame needs the harness to say that the device has a membership.
- `TestRetiredKeyCannotLiftABan` is a known issue again, in its original form, since [its fix was withdrawn](../directory/retired-key-signs-events.md).

The ports of [the replaced authority](../commands/operator-replace-authority.md) and [the node without the key](../nodes/nodes-node-without-current-key.md) have the checks of the testers' scripts, but the first restarts all servers at once and the
second is simulated. So both scripts ran once more on real processes, with `--installed` and without the wait for that node. Both pass.

## From 1f10c72 to 63cca1e

A further model, which had written none of them, read each changed or deleted test. No scenario, checker rule or promise changed.

| Change | Verdict |
| --- | --- |
| `TestLateNodeWithAHigherTermCopiesTheStoreOfTheMajority` no longer requires a new node ID | Stricter: it requires the record that the node must keep, for which the ID was only a sign |
| The expected failures for the idle relay and the slow clock have narrower triggers, and that for the full directory is deleted | All three pass in their earlier text, 3 of 3 runs each |
| The expected failure for a moved device in a series of failovers | It is a regular test, unchanged |
| The expected failure for a delayed ban has a fourth server, a second case and 5 s before the ban | It keeps its limit of 15 s |
| Shared helpers in the tests of failover series, moves and a stolen authority key, and the new signature of the key lookup | The same timing and assertions, or more |
| `TestRoomSupportIsLearnedWithoutALink` expects `SupportOutdated` | It asserts the exact new behaviour |
| `TestFormerServersHistoryRecoversFromAnInterruptedFetch` was lost when other tests replaced its file | **Weaker, and corrected.** It is back, and passes 15 of 15 runs |
| A browser whose probes hang may open 55 WebSockets in 200 s, instead of 10 in about a minute | **Looser**, since the fix for P6 must keep dialling. The new test also bounds the gap between SYNs, but only with a model of Chromium's delay. [The old bound conflicts with P6](../sdks/chromium-redials-rarely-after-refusals.md), which needs 17 WebSockets in 65 s if probes hang and dials are refused. The model had omitted that case. An expected failure now asserts P6 in it, and `throttling.test.ts` 10 WebSockets in 200 s where probes work |

## From 63cca1e to 27c8acc

Another model, which had written none of them, read each changed test. No scenario file, checker rule or promise changed.

| Change | Verdict |
| --- | --- |
| `TestDeviceRejoinsAfterAnExpiryThatPrecedesItsRestoredRoomJoin` restores a `JoinRecord` | **Weaker, and corrected.** It had lost the case without one, and now has both |
| The mirror schedules wait 10 s instead of 5 s before a revocation | **Weaker, and corrected.** They do so only after a restart that lifts a quota |
| The mirror schedules check the events only after a start | **Weaker, and corrected.** Idle rooms need that, but a third of the seeds, as many as there were, check at every step again. The checks of readiness are stricter |
| `TestRoomSupportIsLearnedWithoutALink` expects `SupportOutdated` (79288e1) | As strict. Only a stated `SupportFull` leads to that value, the limit is still 1 s, and a new test requires `SupportFull` where no server blocks it |
| `throttling.test.ts` | It asserts P6's 4 s, and fails with the earlier transport. Its four sequences of delays omit the worst, which is the expected failure `throttled-browser-dials-late`. That fix was later [undone](../sdks/chromium-redials-rarely-after-refusals.md), and its four tests moved to the expected failure unchanged |
| `TestOverlappingNodeSchedules` has two narrow excuses for one wide one | Stricter, except that the second begins at the wipe, instead of at the node's fault that overlaps it |
| The expected failure `clock-ahead-undoes-a-suspension` needs a record of release 0.2 | Its earlier text passes, 3 of 3 runs, and has a regular successor. But its description lost the opposite case, which is not fixed. That is now `lost-suspension-undoes-a-reinstatement` |
| The expected failure `invite-reveals-a-member` also reads the room, an automatic rejoin over a reverted kick must be refused, and the moderation schedules have two more rounds | Stricter |
| The dialogs' routes allow a query, and the other tests share helpers or follow new signatures | The same assertions |

Six more remainders of fixes were only in the journal. Each is a known issue now, whose test fails in 40 of 40 runs and passes without its trigger. None was run on real processes, and no fix was tried:
`abandoned-write-after-a-failover`, `rejoin-after-a-restore-undoes-a-kick`, `banned-server-reads-concurrent-stays`, `restore-omits-stays-of-a-left-room`, `expiry-before-a-repeated-call-end` (since fixed) and `join-before-a-repeated-call-end`.

## From 27c8acc to 482422d

Another model, which had written none of them, read each changed or deleted test since d57b2b7, and the commits 0a3b7bd, 980e25f and 27640a4. No scenario file or rule of the simulation's checker changed.

| Change | Verdict |
| --- | --- |
| `clock-ahead-undoes-a-suspension` was removed | **Weaker, and corrected.** Its successor puts a restore between the two rules. Without one the suspension is still undone, in 20 of 20 runs, so a narrower expected failure is back. The successor also supplies the depths itself, and `TestLostRecordIsReplayedWithADepthFromBeforeTheRestore` now requires them of the mirror |
| `expectRevocations` skips an event that a concurrent grant permits | The old rule required [a bug](../moderation/revocation-ignores-concurrent-grants.md), but the exception was **too wide, and is corrected**: a dropped invite or level, or a replaced level, excused an event too. It now takes the dropped events from the resolver. 4,700 seeds pass. None of them fails if the resolver accepts a replaced level, which only a fixed case detects |
| The tests of `DeferRules` in the core | **Weaker, and corrected.** Nothing checked any more that an operator's request applies during a replay: `TestLateReplayDelaysItsOwnRulesAndNoRequest` |
| The mirror's test of `DeferRules` | Stricter on partial replays. Its bound of 5 s for a lost suspension is gone, which is a [recorded cost](../nodes/late-replay-enforces-superseded-bans.md). A rolled-back server still stops serving during a slow fetch: `TestSlowChunkOfALateMirrorEndsTheRun` |
| `TestLateReplayEnforcesNoSupersededUnban` races its joins against the replay | As strict in practice: it fails 20 of 20 runs if the room does not wait |
| `TestRevertedKickForbidsNoRejoinAfterAnUnrecordedJoin` | Stricter: a device rejoins twice and must be on the roster, where an internal call had to succeed once. A new test has the opposite case |
| `TestNodeSettings` accepts two addresses | The old case asserted [a bug](../nodes/two-nodes-cannot-restart.md), and P8 covers only three or more nodes. Both bounds are tested now |
| The abandoned and the resent write after a failover | One successor has both, on simulated nodes that share a log. It states the epochs itself, and the gateway's tests keep the SDK's part |
| Another user's earlier epoch of the same client is refused | Stricter. A short client ID keeps the old case |
| `restart-during-a-late-replay` and `lost-suspension-undoes-a-reinstatement` | Their successors have the same assertions through the new interface. The second keeps a narrower expected failure |
| The nine other removed known issues | Their tests are regular ones, unchanged or with more assertions |
| A `TMPDIR` for each expected failure, the fixes of data races, shared helpers and new signatures | The same timing and assertions |
| `abandoned-leave-ends-a-later-call` (1d0dd31) and `connection-limit-after-a-start` (c7d8e9e) | Their tests are regular ones with more assertions, and each leaves a narrower expected failure. The first now has a `Join` that states its epoch |
| The moderation model: a joined user's join overrides no concurrent request | The model was wrong, since that join writes no event. The exception needs a user who was joined before the round, and no other value among the join's ancestors |
| `old-node-elects-another-branch` emulates release 0.2 on two nodes | The same Go test and expected line. The trigger is narrower because the case of one node is fixed |

1885cc0 rewrote an expected failure. A model tester ran the old test unchanged, and it passes. The new one passes at d57b2b7, so it records a regression.
1f7f10b undid a fix. Its case of a later join became the expected failure with the same assertion, and the added case is stricter.

Model testers reviewed the edits after 9e9b469. Three were weaker, and were restored: the joiners of one call (85ef78e) and rejoins without a context (91bb64c) as expected failures, and a test in real Firefox (5f1aeaa).

## The remaining weaker tests, and the edits up to 5710495

Another model, which had written none of them, reviewed these.

| Change | Verdict |
| --- | --- |
| `expectRevocations` exempts a level that [has lost to a lower one](../moderation/revocation-ignores-concurrent-grants.md) | The old rule was wrong, since such a level never took effect. The exemption compared only values, and is **narrowed**: the lower level must be an event that is concurrent with it, and an ancestor of the victim. 18,000 seeds pass. It applies only in seed 14994, which is now `TestUndercutLevelRevokesNoEvent`, so the 1,000 seeds of CI meet the old rule |
| `TestLockEnforcesNoKickThatPrecedesAnUnrecordedJoin` locks from another server | Its earlier form fails only because its fixture erases the server's own name, which makes its lock look foreign. It passes with that name put back into that one comparison. **Corrected:** the regular test of the own lock now has that form's case and assertion |
| The [two excuses](checker-excuses.md#overlapping-faults-of-nodes) for overlapping faults of nodes | **Corrected.** The second began before the overlap, and now holds only within it, as their predecessor did. The test also read only three violations of each rule, and now requires every violation to lie within a second of an overlap. Seeds 1 to 250 pass |
| 816f907 replaced the test of a suspended user's writes | Right, since the old one required [a bug](../api/refused-write-runs-after-a-restart.md). It had lost two assertions: that the refusal is final, and that a copy of an executed write is a duplicate. `TestSuspendedUserGetsABoundedNumberOfRecords` has both, and was written by this reviewer |
| 5710495 moved two cases of an expiry of release 0.2 to an expected failure | Their assertions are unchanged, but the rest was **weaker, and is corrected**. No regular case admitted a rejoin, and the earlier removal alone explained the refusals for a device. `TestExpiryOfVersion02RefusesARejoinOnlyAfterItsRemoval` has five cases without that removal |
| "leader stops last after one kill" expects `Detach` to refuse | As strict. The node cannot tell that kill from a cut behind which the others commit. The case fails without `mayBePartitioned`, and six others still require a success |
| The simulation's expected failures use `-count 3` (f72ffcb) | No assertion is lost, and a fix must now pass three times. CI no longer notices a test that fails in only some runs, or for a second reason in one of them |
| `TestStatusFailsWhileTheKeyFileLacksTheCurrentKey` (59fbc00) | It fails without the health check: `status` succeeds |

Model testers reviewed the later edits, except the move of two helpers out of `write-epoch.test.ts`. One removed expected failure was restored in bfacdb2.

## Still weaker

- The reload test of `write-epoch.test.ts` now sends `pagehide`, since a tab that is lost without that event [becomes a new client](../pages/copied-tab-joins-an-ended-call.md).
- `runNodeRecipes` no longer kills all three nodes before a detach. `TestDetachedSurvivorWaitsForItsMirrorAndEnforcesAMissedBan` covers that with a ban instead of a private room.
- During an overlap of faults of nodes, the two excuses apply to every server, where P8 exempts only the one without a majority. A violation names its server only in its text.
- `TestReplayOfAMirrorLeavesSlowEventsWaitingAndAttachesOwnEventsBeforeAnyRead` runs only in version 2, since its events are not slow in version 3.

## Since release 0.3

Model-reviewed: a model that had written none of them read each changed or deleted test, checker rule and promise since 5db3917. No scenario file has changed. The corrections are its own.

### The checker and the promises

| Change | Verdict |
| --- | --- |
| A wait for a read quorum after any restart of most nodes | **Too wide, and corrected.** It now needs a node that lost its power or its disk. The excuse had hidden a regression: a node dropped its marker with the first write of a leader that was still asking its mirrors. After a second crash within about 2 s, a server without a reachable mirror waited for ever. `TestCrashLoopOfNodesBehindACutWaitsForNoMirror` failed in 3 of 12 cases before the fix |
| A mirrored ban or leave may be lost with the disks of its server and of one mirror | **Too wide, and corrected.** That receipt now stands for a write quorum, so the excuse needs as many lost disks |
| The wait after a power loss, and for a mirror that has rebooted or lost its disk too | As promised: until then the heard mirrors need not have each mirrored write. It holds only while the server is unready. A crash of a single process excuses nothing |
| A rollback without a reboot is known at the start | As promised, since the marker proves it. Such a server may not become unready again |
| `not_mirrored` and `falsely_mirrored` count a write quorum | Right. An unmirrored ban with one settled mirror must still survive. A server of 0.3 is judged by its own two mirrors |
| `cut_off_member_kept` counts a server as down only while faults must hit most of its nodes | Right: P2 does not apply to a server that may be up. The simulation's excuse for `falsely_mirrored` is gone with it |
| `join_late` judges a pair only once its servers are settled | As promised. The loss of a minority of nodes still begins no allowance |
| An isolation that runs into a disk loss is part of its outage | Right: the devices cannot reach the server during either. The limit is still 12 s |
| A rollback during a reboot's wait may be known from the marker | Right, since the checker cannot see whether that wait had ended. It holds only while the server is unready |
| Windows of latencies, a delay between nodes, the draw of power losses before the run | No rule is affected. Two of three kills are still power losses |
| `docs/promises.md` | **Corrected.** It lacked P2's 60 s on a restarted or paused home server, a changed path, the lease of a returning member, and P5's listener and hostile moderator |

### The tests

| Change | Verdict |
| --- | --- |
| After a wipe, the missing-device test allows 9.5 s instead of 3 s | **Looser, and required.** The old bound listed a member whose leave only an absent device had (`TestServerListsNoLeaverBeforeItsReporterResumes`). It is within P3's 10 s, no frame may be withheld, and the pause and the restart keep 3 s |
| `TestStalePowerLevelsAuthorizeNoBan` skipped the heal in version 2 | **Weaker, and corrected.** The forked room is now upgraded, and none of the five bans may apply |
| `TestRandomModerationSettlesInOneState` had lost its forks under version 2 | **Weaker, and corrected.** It upgrades midway and at the end too |
| `TestRecommitLogsNoErasedEvent` is deleted | **Weaker, and partly corrected.** A late record enters the log as it is. `TestLateRecordWithAnErasedStayRequestsACompaction` requires that the stay is not stored, and that a compaction is requested |
| The expected failure of a failover after a peer's crash loop seemed deleted with its fix | It is `TestHandoverKeepsTheExpiryOfEachMember`, unchanged but for its name |
| `TestReportWithoutAProofRepairsALostLeave` and the tests of rejoins without a context are deleted | They need an SDK of 0.2, and the tests with a proof or a context remain. A server cannot recognise that SDK, so it still joins, without those guarantees |
| Tests that have a crash for a power loss, one more server, an accepted loss or an unmirrored receipt | As strict. Each old setup is one in which the promises now require a wait, which `TestRebootWithoutMirrorsEndsNoMembership` and `TestQuorumSizes` assert. The random restores check more states than before |
| `TestLateReplayFromAClockThatWasAheadUndoesNoAccessRule` no longer reads the log | As strict with `TestReinstatementThatOutlastedAReplayOutlastsADiskLoss`, which checks the effect of that record |
| The tests of late replays, a detach and an entry beyond the commit index | They assert the new rules: a replay only at a start, and a quarantine |
| The SDKs' tests of late frames | Stricter on additions. A standing delay of over 5 s now holds them, as P3 requires |
| The tests of backdated stays and of arrivals | One seeded test has their bounds, with crashes, reboots and a first peer |
| An export lacks a stay that a revoked server relayed | Looser: it fails by name, where it relied on a date |
| The backlog schedules count 10 s from the last event's arrival, instead of 20 s from the link's repair | The queued bytes still arrive at the old rate, so the link is not yet connected. **Looser** on that arrival, which has 60 s |
| The expected failures of a bare majority are regular tests | They keep 10 s. A reboot of the nodes beside two dead mirrors is now a promised wait, so that case has a crash, and the reboot one dead mirror |
| The scripted test of a stale renewal in a slow start became a recorded scenario | As strict. Its old text passes too, 10 of 10 runs |
| The quarantine's process test repeats its setup up to 8 times | Only until the ban is in the leader's log. The assertions run once |
| The random test of suspects promotes no sender of a waiting ban | The test was wrong, since such a ban is authorised |
| The tests of repetitions, the negotiation of versions, and peers and nodes of 0.1 and 0.2 | Deleted with that code. The migration's tests have their forks |

### The testers' scripts

Six scripts that reproduced bugs of release 0.2, and are not in this repository, can no longer run. The changes that stop them are required. [Another model](../../decisions/checking/limit-review.md#ported-reproductions) checked the ports.

| Script | Why it cannot run | Its port |
| --- | --- | --- |
| A restore from a stale mirror | It needs a mirrored ban with one of two mirrors down | `TestRestoreEndsWithNoMirrorThatWasDownOrFull`, with three and with four servers |
| A late mirror after a compaction | The same | `TestLateMirrorWithALongSegmentIsReplayedAfterACompaction`. Its case at a start fails with the old bug put back |
| A compaction that releases the last copy | The same | `TestCompactionReleasesNoLastCopy`. With both guards removed only its check of the status fails, so the loss itself rests on the mirror package's test |
| An erasure after a rollback | It federates with 0.1 | `TestRollbackByRestoreUndoesNoErasureOfAPeer`, with 0.3 |
| `EndCall` after an entry, and a comparison in an idle room | With three mirrors, every pair of six servers has a link | `TestEndCallJustAfterAnEntryEndsEveryMembership` and `TestComparisonInAnIdleRoomWaitsForItsLinks`. Both scripts also pass with eight servers |

### A second review of the checker and the nodes

Model-reviewed: a further model, which had written none of them, read these changes. It changed no rule of the checker.

| Change | Verdict |
| --- | --- |
| `cut_off_member_kept` (e78d1a6d), `join_late` (65218fa6), the mirrors of 0.3 (588b97bd), the marker and the isolation (168b5181) | As promised, for the reasons above |
| No wait after a crash of nodes, and the copies of a ban (5892e837) | Only stricter. **Still wider than the promise:** one node without a marker excuses the wait, even if a majority with markers returns |
| A wiped node's 10 s count from the return of a majority (bf2ef0dd) | Right, since it cannot vote before it has copied a leader's store. Each further loss within those 10 s begins them again, which is an upper bound |
| A rebooted mirror counts once its copy is confirmed (4b6e7ad1) | Wider, and as promised: until then it need not have each mirrored write. It holds only while the server is unready |
| The wait of `TestLongBacklogSchedules` | Stricter if the queue has drained. **Looser** otherwise: the 60 s are not derived from the queued bytes, and the added write could restart a stalled exchange |
| `TestBareMajorityResumesDevicesWithinTheAllowance` | As strict. Its predecessor's reboot beside two dead mirrors of three lacks a read quorum |

It found two bugs in the nodes. Each test failed 8 of 8 runs before its fix.

| Bug | Test |
| --- | --- |
| After a second election within [the hold](../../decisions/failures/early-vote.md), the leader's log outranked that of a returning node. The hold was not prolonged, and the server answered without an acknowledged ban | `TestBareMajorityServesNothingWithoutTheBanOfANodeThatReturnsInTime` |
| A follower that caught up before its leader's first commit lost its marker. After a second crash, the server waited for a mirror | `TestCrashLoopWithALaggingNodeWaitsForNoMirror` |

A node that returned 0.2 s before the timeout still lost the race in 2 of 3 runs. These were only read in the code:

- A follower still loses its marker if such a leader replaces its entries or sends it a snapshot.
- Nothing bounds the hold while a diverged node sends reports and does not catch up.
- A returning node without proof of a rollback truncates its log without a quarantine. No attempt lost an acknowledged ban that way.

### A third review of the checker, the promises and the scenarios

Model-reviewed: a model that had written none of them read the difference between 5db3917 and 9645594f against the text of the promises and of the scenario format. The corrections are its own, and each has a test that fails without it, except that of the overlapping schedules.

| Covered | Files |
| --- | --- |
| Rules, in `internal/bench/check` | `buckets`, `call`, `decryptions`, `device`, `device_roster`, `finish`, `frames`, `guests`, `joins`, `keys`, `lobbies`, `membership`, `nodes`, `outages`, `receipts`, `rejoins`, `restores`, `server_rosters`, `speech`, `stage`, `summaries`, `timeline`, `topology`, `violations`, and the README |
| Figures | `figures`, `join_trace`, `latencies`, `report` |
| Changed tests | `disks`, `history`, `nodes`, `outages`, `receipts`, `rejoins`, `restores`. Of the new test files it read only that of `stage` and the summaries' cases |
| Others | `docs/promises.md`, sentence by sentence; `scenarios/README.md`; `site-loss`. The 24 given scenarios have the given values, except for one description |

| Rule | Verdict |
| --- | --- |
| `count_disagrees` | **Looser than P3, and corrected.** It judged only a count that had lasted 1 s, so none in a call with a change each second. One such count is now judged each second |
| `page_disagrees` | **Looser than P3, and corrected.** A page could list a member without a recorded leave for ever, such as one of a server that was cut off. P2's limits now apply to pages |
| The count of violations in `TestOverlappingNodeSchedules` | **Looser than its excuse, and corrected.** Beyond the examples it ignored every overlap, and not only one that follows a wipe |
| `falsely_mirrored` | **Wrong, and now wider by one instant.** In short pauses 810001 a server and its mirror were paused in turn, and their sockets carried the event and its confirmation. Data for a paused mirror now reaches it when it resumes. A mirror that stays paused still fails |
| `not_mirrored` for a ban or leave with one settled mirror of three | Looser than in 0.3. P1 allows it, and that event must still survive |
| Early frames, `unmute_late`, bucket keys, `OUT_OF_VIEW`, lobbies, waiting guests, the stage, the end of the excuse for a draining call | As promised. P9's rule on frames has inputs only in the simulation's town halls, so no benchmark checks it |
| The changes that the two reviews above cover | The same verdicts. One node without a marker still excuses a wait, although a majority with markers may return |
| `docs/promises.md` | **Corrected.** P8 counted the majority over all nodes, including those that only serve devices |
| `site-loss` | It loses one of five voters. Three sites with five voters can lose two |

Two exceptions of the town halls were narrowed too. The old versions skipped the first and the last of these planted faults by construction.

| Exception | Now | Planted fault | Failing seeds |
| --- | --- | --- | --- |
| One `guest_rule` of `direct` ended the waiting room's check for the run | A join is exempt only until a return to `knock` is as certain at its server as the loss of a right to send. At the end nobody unadmitted is in the call, and a new guest of each moderator waits | An automatic admission outlasts the rule | 2 of 24 |
| | | `knock` admits directly | 1 of 1 |
| An operator's removal was never checked against a pending first join | Only a disk loss before that join's result exempts it. A third of the removals now meet such a join | The removal's time is not stored | 7 of 24 |
