# Review of the limits

A model that wrote none of the fixes compared each loss, access, wrong roster and wrong answer of release 0.3 with the code, and then tried to refute each argument that no fix is possible.
Everything here is model-reviewed. A refutation without a test name is reasoning.

## The 41 issues

"Same test" means that the expected failure of release 0.3 now passes with its trigger and assertions unchanged. "Refused" means that the trigger needs a server of release 0.2 (`TestPeerOfRelease02IsRefusedByName`).

| Issue | Outcome | Test |
| --- | --- | --- |
| `crash-loop-in-a-version-2-room` | Fixed | Same test: `TestOutageAfterACrashLoopHidesNoLiveMemberInARoomOfVersion2` |
| `heal-of-a-version-2-room` | Fixed | `TestMigrationRestoresWhatVersion2Loses`, `TestMigrationRetainsWhatNoUpgradeRestores` |
| `lost-leave-in-a-version-2-room` | Fixed | Same test: `TestLostLeaveOfAPeerStaysInARoomOfVersion2` |
| `old-home-ignores-a-device-removal` | Refused | `TestRemovalOfAnUnseenExpiredDeviceForbidsItsRejoin` has the trigger without that release |
| `old-release-leaves-join-times` | Fixed | `TestMigrationConvertsRemovalsAndDeletesJoinTimes` |
| `old-server-releases-a-late-addition` | Refused, and fixed in the SDKs | `TestStandingDelayHoldsOnlyAdditions`: a frame without a confirmation releases nobody |
| `paused-write-reaches-an-old-client` | Limit, now `paused-write-adds-a-leaver` | It had been deleted, but a stream's reader and an SDK of 0.2 can still connect |
| `repeated-ban-ends-a-call` | This release repeats nothing; a limit beside 0.3 | It had been deleted. `TestMigrationRestoresNoSupersededRepetition` covers stored repetitions |
| `repeated-kick-ejects-a-release-user` | Refused | |
| `resignation-undoes-a-ban` | Fixed | `TestMigrationRestoresWhatVersion2Loses`, first row |
| `version-2-fork-misjudges-events` | Fixed | That test's next three rows |
| `clock-step-admits-a-delayed-join` | Fixed | Same test: `TestDelayedJoinUndoesNoHangUpAfterAClockStepAndARestart` |
| `rejoin-without-a-context` | The admission is fixed, and the refusal is the rule | `TestRejoinWithoutAnyBaseline` |
| `restart-misdates-an-earlier-removal` | Fixed | Same test: `TestRestartWithAWrongClockMisdatesNoEarlierCallEnd` |
| `slow-clock-kick-admits-a-delayed-join` | Fixed | Same test: `TestDelayedJoinUndoesNoKickFromAClockThatIsBehind` |
| `wrong-clock-misorders-a-delayed-join` | Fixed | Same test: `TestDelayedJoinUndoesNoCallEndOfALeaderWithAWrongClock` |
| `backup-predates-the-first-peer` | Fixed: `restore` refuses | `TestRestoreOfABackupWithoutPeersKeepsALaterBan` |
| `clock-ahead-undoes-a-suspension` | Fixed, unless release 0.2 wrote both rules | `TestReinstatementOfVersion02LiftsNoSuspensionWithAnID` |
| `detach-applies-an-uncommitted-ban` | Fixed | Same test: `TestUncommittedBanOnADetachedNodeHasNoEffect` |
| `leaver-listed-before-a-report` | Fixed after a known loss; the rest is `snapshot-revives-a-membership` | Same test: `TestServerListsNoLeaverBeforeItsReporterResumes` |
| `rollback-replays-an-uncommitted-ban` | Fixed | Same test: `TestUncommittedBanOnANodeWithProofOfARollbackHasNoEffect` |
| `rollback-without-a-witness` | Fixed for a mirrored receipt; the rest is `snapshot-revives-a-membership` | `TestSnapshotLosesNoMirroredSuspension` |
| `short-outage-loses-a-removal` | Limit | |
| `slow-replay-enforces-a-lifted-ban` | Fixed | `TestSlowReplayEnforcesOnlyItsOutcome`, `TestSlowReplayHidesNoRemoteUserWhoseBanItLifts` |
| `snapshot-revives-a-membership` | Fixed without a reboot; otherwise a limit | `TestRollbackWithoutARebootRevivesNoMembership` |
| `pause-ends-before-a-peer-recovers` | Fixed | Same test: `TestPausedServerAwaitsTheLeavesOfAStartingPeer` |
| `second-pause-misses-a-join` | Fixed | Same test: `TestCallEndAfterASecondPauseEndsAnEarlierRemoteJoin` |
| `standing-delay-adds-a-leaver` | Fixed | `TestStandingDelayHoldsOnlyAdditions`, `late-frames.test.ts` |
| `failover-after-a-peers-crash-loop` | Fixed | `TestHandoverKeepsTheExpiryOfEachMember` |
| `long-failover-series` | Fixed once a leader lasts; otherwise open, by the second review | `TestSeriesOfFailoversDelaysALeaveOnlyUntilItEnds` |
| `own-probes-keep-a-silent-device` | The rule: P2 allows 60 s after a restart | `TestProbesKeepNoSilentDevice` |
| `backdated-stay-expires-early` | Fixed for stays that arrive under format 6 | `TestUnconfirmedStayLastsOnePeriodFromItsArrival` |
| `exit-without-a-read-limit` | The disclosure is fixed; the failed export is a limit | `TestNoClockDisclosesAStayToAFormerServer` |
| `peerless-arrival-lacks-the-downtime` | Fixed | `TestUnconfirmedStayLastsOnePeriodFromItsArrival`, even seeds |
| `cached-page-forgets-write-epoch` | Fixed | `write-epoch.test.ts`: "a page from the back-forward cache…" |
| `copied-tab-shares-a-client` | Fixed | `write-epoch.test.ts`: "a copy of a tab's storage…" |
| `colluders-split-a-room` | No lock is passed; the split is a limit | `TestSplitRoomAdmitsNobodyThroughALock` |
| `hostile-server-delays-a-ban` | Fixed but for a long chain of promotions | `TestUnprovedBanWithholdsFramesOnlyIfItsSenderWasAModerator` |
| `retired-key-signs-events` | Open; it needs a new room version | |
| `concurrent-joins-exceed-the-call-size` | Limit | |
| `invite-reveals-a-member` | Fixed | `TestOnlyAModeratorInvites` |

## Limits in `test/known-issues`

| Limit | Refutation tried | Verdict |
| --- | --- | --- |
| `browser-behind-one-name` | Refuse the setup; send the nodes' addresses | Upheld. A load balancer is invisible, and no certificate covers an address. `doctor` now warns |
| `colluders-split-a-room` | Drop the hostile branch; page the graph to disk | Upheld. Honest events descend from that branch, and a disk only moves the bound |
| `concurrent-joins-exceed-the-call-size` | Divide the free slots among servers; ask one server near the limit | Upheld. Both refuse joins to a call that is not full, during a cut |
| `disk-loss-ends-memberships`, `offline-device-and-a-short-disk-loss` | Fire no lease without a mirror; let the device prove its last keep-alive | Upheld. The first breaks P2 behind a cut, and the proof exists in both runs |
| `exit-without-a-read-limit` | Sign the read limit into the exit | Upheld. Stored exits lack it, and release 0.3 would not write it |
| `hostile-server-delays-a-ban` | Withhold keys for every waiting ban, or for a bounded time | Upheld. Any member's server could then mute anyone, again and again |
| `long-failover-series` | Let every node tell the peers to hide the entry | Upheld only beside release 0.3, which has no such message and one link for each server |
| `lost-suspension-undoes-a-reinstatement` | Order the two records by uptime within one boot | Upheld. A memory snapshot restores the uptime, and that error would admit a suspended user |
| `paused-write-adds-a-leaver` | Check again after the write; refuse such clients | Upheld. The bytes have left by then, and the requests are equal |
| `reboot-refuses-a-waiting-join` | Take the downtime from a mirror's clock | **Refuted** for a server that reaches a mirror. Not built: the clock starts before any mirror answers, and must not jump |
| `repeated-ban-ends-a-call` | Ignore a superseded repetition; sign the reversal again | Upheld. The first disagrees with release 0.3, and the second is a repetition too |
| `rollback-past-a-join` | The device returns its signed entry | Upheld. It has the same entry after a lost removal |
| `short-outage-loses-a-removal`, `snapshot-revives-a-membership` | Refuse unmirrored moderation; keep a copy on the moderator's device | Upheld. The first stops moderation in a cut, and no start can wait for a device. The second's trigger lacked a write with one unreachable copy |
| `slow-lobby-join-is-replaced` | A counter in `localStorage` | Upheld. Two programs with one device ID need share no storage |
| `thief-fills-the-key-archive` | Bound what one server retains; archive only used keys | **Narrowed** to over 127 servers (`TestThiefCannotMakeAServerRetainKeysWithoutBound`). The thief can use every key |
| `wipe-before-the-first-copy` | Serve nothing before the first copy | Upheld. The loss of every copy looks the same |

`throttled-browser-dials-late` had no argument. It is now [fixed after an outage that expires the entry](../../bugs/sdks/chromium-redials-rarely-after-refusals.md), and otherwise open.

## Second review

Another model, which wrote none of the product, read the arguments that the first had written or not seen. Its verdicts prevail. Each refutation is reasoning, and its fix is not built, so the case is an open issue.

| Limit | Refutation tried | Verdict |
| --- | --- | --- |
| `browser-behind-one-name` | Give each node a port of its own under the one name | **Refuted.** The certificate covers that URL, and the other nodes refuse the port, hung or not |
| `long-failover-series` | Let every node tell the peers to hide the entry | **Refuted.** The argument holds only beside release 0.3, and the trigger needs no such peer |
| `removal-misses-a-join-in-transit` | Hold the removal for 1 s before its commit | **Refuted.** The second run's join is then concurrent with the removal, so ending both is right. It costs 1 s for each removal |
| `thief-fills-the-key-archive` | Index the archive on disk | **Refuted.** It has a bound of 16 GiB, and only loading all of it slows a start |
| `paused-write-adds-a-leaver` | A watchdog process closes the socket | Upheld. A pause of the machine stops it too, and a network can delay the bytes |
| `previous-release-states-no-age` | Correct the date by the wall clock in the hello, as release 0.3 does | Upheld, with another argument. A clock that is still behind shows in the hello, but one that was corrected before it does not |
| `reboot-refuses-a-waiting-join` | A device that was connected before the reboot measures it, or returns the removal that it saw | Upheld. Neither exists for a new application on an idle server. The trigger lacked a peer that stays up, but was cut off throughout the previous boot |
| `reboot-spares-an-overtaken-join` | End every join that was pending within the removal's possible times | Upheld. Those span the whole downtime, and so the next meeting |
| `repeated-ban-ends-a-call` | Refuse a reversal while a server of 0.3 lacks the room's upgrade | Upheld. A moderator on another server of 0.3 can still make it |

## Limits that only the journal or the manual states

| Limit | Refutation tried | Verdict |
| --- | --- | --- |
| [Only release 0.3 can lose a ban at a late upgrade](../roster/room-version-2-migration.md) | Make the stale upgrade the room's only one | **Refuted**: every server lost the ban for good. Fixed (`TestStaleUpgradeLiftsNoBanOfAnOlderServer`) |
| The migration adds no wrong restriction | A repetition of 0.3 that a concurrent unlock had superseded | **Refuted**: the lock returned on every server. Fixed (`TestMigrationRestoresNoSupersededRepetition`) |
| `GetRoom` omits a retained ban or lock | Show it | **Fixed**. A retained demotion shows only once its target's server has applied it |
| A server of 0.3 admits its user despite a retained ban or lock | Repeat the ban in the moderator's name | Upheld, since repetitions override later decisions. Upgraded servers now withhold keys from a banned user, and log that |
| A hostile server with two former moderators can have a ban retained, by a fork that only version 2 accepts | Count only early cutovers | Upheld. An honest server that returns late has the same events. An unban lifts it |
| [A room that is entered through 0.3 has no ages of removals](../roster/join-order.md) | Refuse by the wall date | Upheld. A wrong clock would then refuse every entry, and the user may join anyway |
| After a reboot, steps of two clocks can reverse two joins of one device | Refuse whenever the clocks disagree | Upheld. That was built, and refused correct joins |
| [Two rules of release 0.2 are ordered by their dates](../../bugs/nodes/late-replay-undoes-a-suspension.md) | Let the suspension win | Upheld. Every restore would undo that release's reinstatements |
| [A stay from before format 6 expires by the rule of 0.3](../roster/unconfirmed-dates.md) | Count it from the migration | A choice, for one period: the alternative keeps every such stay beyond its retention |
| [A change of `user_claim` together with the upgrade passes](../interfaces/account-owners.md) | Compare tokens with stored users | Upheld. Release 0.3 stored neither the claim nor a list of users |
| [Snapshots of a server and its mirror together, or of memory](../failures/mirror-quorums.md) | Wait for every mirror | Upheld. One dead mirror would block each reboot, and a memory snapshot has no start |
| [A hostile mirror interrupts a server with each lost record](../failures/one-replay.md) | Delay or ignore its later records | Upheld. Any of them may be an acknowledged ban |
| [Commands on two machines without locks can fail each other's writes](../interfaces/pending-writes.md) | A timeout instead of a lock | Upheld. A slow command would be superseded too. The failure is reported |
| [A restriction whose reversal no reachable server has named is final](../roster/room-sync.md) | Wait for every server | Upheld. No ban would be final during a cut |
| [A browser's requests stay on a hung node behind a TCP load balancer](../interfaces/pages-in-outages.md) | | Not a limit: `nodes.device_url` avoids it, and a separate liveness check could too |

## A flaky test that had found no fault

`TestRandomWaitingBansOfFormerModeratorsWithholdKeys` failed when a ban's sender was promoted after the ban. The failures that were read all had that order. By the code, a server that still held the ban without its parent applied it while the
sender was a moderator, who could have signed a valid one. The wider workload is back, and allows a removal only in that case.
The second review confirmed that change. The assertion on suspects is unchanged for every listed target, and 237 of the 400 steps expect one. The exemption also covers a promotion after both servers have the ban's parent, which is wider than necessary.

## Ported reproductions

The bugs of release 0.2 were reported with scripts that reproduce them on real processes, and that are not in this repository. Six of those can no longer set up their triggers. The second review compared each with the test that replaces it.

| Reproduction | Why it cannot run | Test | Verdict |
| --- | --- | --- | --- |
| A restore ends with a stale mirror | A ban needs both mirrors of three servers | `TestRestoreEndsWithNoMirrorThatWasDownOrFull` | Stricter, since it requires the wait. It lacked the refused join of the call, which is added |
| A late replay after a compaction | The same | `TestLateMirrorWithALongSegmentIsReplayedAfterACompaction` | It did not check that the compaction had happened. That is added |
| A compaction releases the last copy | The same | `TestCompactionReleasesNoLastCopy` | Stricter, since it requires the failing health check |
| A rollback undoes an erasure | Release 0.1 is refused as a peer | `TestRollbackByRestoreUndoesNoErasureOfAPeer` | The same assertion, but release 0.3 replays erasures, so the trigger is weaker. The original trigger, beside peers of 0.3, passed on real processes |
| `EndCall` just after an entry | Three mirrors link every pair of six servers | `TestEndCallJustAfterAnEntryEndsEveryMembership` | As strict. It also checks the count and the reason |
| `CompareRosters` in an idle room | The same | `TestComparisonInAnIdleRoomWaitsForItsLinks` | The same assertion, with a link that comes up late |

## Third review

A model that wrote neither argument upheld `leaver-listed-after-a-heal`, and `stolen-key-before-its-retirement` for an unknown theft and a server that is down. For a revoked server it narrowed the latter to rooms whose creator is on that server.
