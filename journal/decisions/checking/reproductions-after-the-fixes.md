# The reproductions, after the fixes to restrictions, backlogs and SDKs

Models that wrote none of the product have 174 scripts on real processes, of which 81 failed at release 0.4. All ran on one machine of 32 cores that other work kept at a load of 40 to 90, so no duration here is a figure.

## Those that failed

Of the 67 on rights, the operator's tools and the clients, 61 pass at 9e7a8193. Five stop because they expect a success for a restriction in a cut; copies that accept the unsaved answer pass, and the project's tests have their cases. One needs release 0.3, and passes with 0.4 in its place.

The 14 on overload and failover ran once each at b4bd4307, on 8 cores:

| Case | Result |
| --- | --- |
| A ban behind a backlog; live members behind one; slow disks | Pass. The lockout took 5.5 s |
| A paused follower; a key link's drain, with its variant | Pass |
| Waiting joiners; a restarted node's devices | Pass |
| A storm of 15,400 rejoins on a starved leader | It drains, which is all that its script asks. **From 61 to 98 s it had 3 ghosts, 53 wrongful leaves, 51 missing rejoins, 5,667 missing members, 4 disagreements and 44,063 violations of P5.** The generator lagged by 573 ms at p99 |
| Keep-alives behind those joins | **Fails: 10 wrongful leaves and missing rejoins**, 4,976 missing members, 11 disagreements and 29,179 violations of P5. The generator lagged by 1,040 ms |
| An entering server after a crash; leavers after a failover; joiners on a starved node; a restart with a silent device; a disk loss under a packet limit | Fail, as their expected-failure tests do |

The ghosts and the wrongful leaves are not traced. A resume that waits behind joins is one known cause of the latter.
An earlier run of the key link's variant, on four shared cores, had 10 violations of P5 and a generator that lagged by 3.5 s, so its script gave no verdict.

## Those that passed

Two of the 93 stop at the unsaved answer, and are ported. The others passed at d7decaca or df94069c. In a later round, two failed, and both also fail in release 0.4 under load:

| Case | This release | Release 0.4 |
| --- | --- | --- |
| A first join among many past members, limit 10 s | 13.1 and 13.7 s under load; 9.04 s with less | 11.7 s; 9.10 s |
| A packet limit that the server barely fits | Failed 2 of 10 runs. In one, 5 of 557,076 frames did not decrypt | Failed 2 of 6 |

## After the changes to queues, rejoins, takeover and restart

Most scripts ran once at 213c865d, up to ten at a time on three cores. The browsers' scripts, three large ones and some repetitions ran at e54b3347. None showed a regression against fcfc1a2c.

| Of the 81 that failed at release 0.4 | Result |
| --- | --- |
| 66 | Pass. They include the entering server after a crash, leavers after a failover, joiners on a starved node, and the restart with a silent device |
| A ban behind a backlog; live members behind one; a paused follower | Need four cores. Copies whose driver has one core pass. The lockout took 4.7 s, and the slowest moderation request 24.6 s |
| Repeated messages | Failed once on saturated cores: 13 of 180 messages had no answer in 15 s. It passed beside one other script |
| `PrepareToSpeak` during a mute | Gave no verdict once on saturated cores, because the device ended as a listener. Its driver starts a goroutine for each call, which probably swapped the two. It then passed three times |
| The rollback | Does not run with release 0.3, which is refused. It passes with 0.4 in its place |
| 5 | Stop at the unsaved answer, as before |
| A disk loss under a packet limit | **Fails**, as its expected-failure test does. On otherwise idle cores, 481 of 2,000 members were late on their server and 769 frames did not decrypt. At fcfc1a2c those were 495 and 803 |
| The two storms of rejoins; the key link's drain | Not run: they need eight and four cores |

Of the other 93, 89 pass, two stop at the unsaved answer, and the one that installs Vue was not run. A leader's disk loss under a packet limit, which its script calls marginal, passed alone.
On shared cores it **failed**, with 114 frames that did not decrypt, 43 late members, 10 muted senders and 7 late joins. At fcfc1a2c, also on shared cores, those were 125, 38, 11 and 7.

Two runs are void, because their drivers lagged by 5.8 and 11 s on the saturated cores: the first of the paused follower, with 26 frames that did not decrypt and 2,055 late joins among its violations, and the first of the disk loss at fcfc1a2c.

## The listing of LiveKit's tracks

`web/test/browser/livekit-devices.test.ts` sets `enable_psrpc_for_get_list_participants`. A model that did not write that change compared it with the source of LiveKit 1.13.11.
`ListParticipants` then returns each participant's published tracks from the room, unfiltered, instead of their stored copy. So a track that the SFU keeps still fails the test, and no assertion or timeout has changed.

## The scripts that had not passed unchanged

A model that wrote none of the ports ran these once each, at 1b8b59f8 (rights and operator) or at 332ded07 with the [fix of a failover's first read](../../bugs/nodes/failover-after-a-start-omits-a-member.md).
Those on overload had their four or eight cores to themselves, and the checker [without its former excuses](excuses.md).

| Case | Result |
| --- | --- |
| The two storms of 15,400 rejoins | Pass, with no violation of any rule. About 10,000 rejoins were shed with a hint, and the last device was back 23 and 20 s after the heal. The generator lagged by 26 and 23 ms at p99 |
| The key link's drain, and its variant with a pause | Pass, with no violation |
| A ban behind a backlog; live members behind one | Pass unchanged. The lockout took 8.2 s. The driver counted an error for each of the ten bans, and does not log it |
| A paused follower, and its variant with a slow disk | Pass unchanged. The largest node had 204 and 316 MiB |
| The 45 on rights and the operator's tools | 39 pass, and the rollback passes with release 0.4 in place of 0.3. Five stop at the unsaved answer |
| Copies of those five | Pass, and so does the variant of a guest's ban in a cut. They differ only in accepting "in force here, not saved yet" |
| A disk loss under a packet limit | **Fails**: 502 of 2,000 members were absent from `WatchRosters` after the allowance, and 751 frames did not decrypt |

**The disk loss.** The script is right: no promise excuses a packet limit, and the last resumes came about 14 s after the start. It stays [an open bug](../../../test/known-issues/disk-loss-under-a-packet-limit), and no fix was tried here.
`GetRoster` gave no wrong answer. If `WatchRosters` waited likewise, the script might pass, but devices would still lack members and keys, and an SFU would hear of no leave meanwhile.
Its checker also reported 221 returns after a final reason. The one that I traced followed `OUT_OF_VIEW`, which that checker predates and P3 permits.

**The ports,** compared with their scripts:

| Script | Port | Judgement |
| --- | --- | --- |
| A banned moderator lifts a guest's ban | `TestBannedModeratorLiftsNoRestriction` | It lacked the account's ban, and now has it |
| A removed guest returns after a cut; after a restart | `TestReversedExclusionReturnsNoOtherAdmittedUser`, `TestReversedExclusionReturnsNeitherAGuestNorItsAdmission` | They have every variant. The second waited 20 s where the scripts wait 15 and 18 s, and now waits 15 s |
| A revoked removal returns a member | `TestRevokedExclusionEndsTheMembershipAndNotTheStay` | **Weaker**: the script watches each server's stream, while the port read the servers only after 20 s, and its device would ignore a brief return. It now reads them every 50 ms for 15 s |
| Attendance counts an outage | `TestOutageOfACallWithoutChangesCountsFromTheLastRenewal`, and the command's test of an empty `left_at` | As strict |
| The rollback after a room of version 4 | `TestRollingUpgradeAndRollbackDuringATownHall` | As strict for release 0.4: it restores the earlier backup, and requires later suspensions and bans. Release 0.3 is refused by name |

After the heal of a revoked exclusion, `GetMembershipStates` on the other servers at times has no `leave_reason`, although it had a final one before. The membership is not listed meanwhile, and has its reason again by 15 s. I did not trace that.

**Guards of that fix.** Of 33 scripts on failovers, restarts and streams, 31 passed. The one on idle rooms after a restore ran out of my time, and has no verdict.
A leader's disk loss under a packet limit, which its script calls marginal, **failed** beside eleven other scripts, with one frame that did not decrypt. Alone on one core it passed, as did db22dc23. It is [an open bug](../../../test/known-issues/node-loss-under-a-packet-limit).

## After the changes to bursts, clocks and the defences against peers

The 160 scripts other than the 14 on overload and failover ran once at da365e31, nine at a time on three cores. None showed a regression against c8c09931.

| Scripts | Result |
| --- | --- |
| 149, with the one that installs Vue | Pass |
| 7 | Stop at the unsaved answer, as before |
| The rollback | Does not run with release 0.3. It passes with 0.4 in its place |
| A first join among many past members, limit 10 s | **Failed** on the shared cores with 15.0 s. Alone it took 7.67 s, and 7.65 s at c8c09931 |
| `rollcall join` among 40 senders | **Failed** on the shared cores: messages were about 3 s late, and some were never printed. Alone it passed, as did c8c09931 |
| `known-K7` | Could not create its calls on the shared cores. It passed beside one other script |

Of the 93 that passed at release 0.4, all but the one that installs Vue ran again at 1bfecea1, the last three of the table with at most two other scripts beside them. 89 passed, and two stopped at the unsaved answer.
A leader's disk loss under a packet limit **failed** on the shared cores, with 75 frames that did not decrypt, 34 late members, 5 late joins and 2 muted senders. On a core of its own it passed, as did c8c09931. It stays [an open bug](../../../test/known-issues/node-loss-under-a-packet-limit).
No failure was compared with c8c09931 on shared cores, so these runs cannot show a small loss of speed.

In a fresh clone of cf0e68f2, `make build`, `rollcall demo`, `rollcall cluster` and `make test` succeeded, the last in 345 s on three cores. At bdc8c631, `make livekit-example` printed its links, which were not opened.
