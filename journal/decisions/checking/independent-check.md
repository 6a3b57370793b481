# The independent check

A model that wrote none of the product recorded what clients sent and got back from real server processes under faults, and checked the record against
the promises. Its driver uses the public Go SDK and API, shares no code with `rollcall-bench`, and is not in this repository.

## What was checked

| Source | Rule |
| --- | --- |
| P1 | An acknowledged join or leave is on every connected server in 5 s, and each acknowledged event is in every final history. `is_mirrored` needs as many reachable mirrors as the manual says. |
| P2 | A silent device is gone in 30 s or 60 s, from servers and devices. So are a cut-off server's members in 60 s. |
| P3 | Streams, reads and devices agree in 10 s. A leave is final, no ghost is added, no update is undone, and the final rosters, states and heads are equal. |
| P4 | No key that was encrypted for a leaver is used 15 s after its leave or ban. Leavers also try their keys on later frames. |
| P5, P7 | Settled pairs decrypt every frame to its plaintext. A joiner gets no key for frames of 2 s before its request. |
| P6, P8 | Each removal has a cause, and a device whose lease fired rejoins. A lost minority of nodes excuses only its own devices, and a join completes in 10 s. |
| Starts | After a reboot or a disk loss, no answer precedes a read quorum. Each list and each join shows the last mirrored ban, unban, suspension or reinstatement. |
| Failed requests | A write that a cut-off leader took never applies. No other failed write applies after a read that lacked it. |
| Order | A removal ends a join that it overtook, and a join after its receipt stays, under any wall clock. No rejoin undoes a removal. |
| Timeouts | A permitted request gets no final refusal. A join on a server that has just returned obeys another server's current bans, and never an intermediate state. |
| Permissions | A member of level 0 cannot invite, ban, lock, promote or end the call. |

## Method

A run lasts about 140 s, in its own network namespace, with a proxy on each path. It has 14 calls of about 80 devices in all and about 400 memberships, with hang-ups, silent devices,
outages, updates, moderation and rejoins. Probes toggle bans and suspensions, also in rooms that no other server has, and query a starting node every 200 ms.
The seed fixes the faults, but not the load. Five runs shared three cores. The driver's timer was at most 140 ms late, except in two batches of seven (377 and 269 ms).

A *reboot* removes the marker and changes the boot's identity. A *snapshot* keeps the birth time that would show a copy. An overlay of `time.Now`, the only difference from a release
build, steps each node's wall clock by up to 50 minutes every few seconds, except beside release 0.3.

| Profile | Servers | Faults |
| --- | --- | --- |
| restarts, links, long-cut | 2 to 5 | Kills, reboots, pauses, crash loops; one-way cuts; a cut of 90 s with frames 4 s late |
| disks2, disks3, disks5, node-disks | 2 to 6 | Snapshots, copies and wipes, with one mirror behind and some or all down |
| recovery-crashes, double-loss | 3 to 5 | Crashes during a restore; two disks lost together |
| failovers, majority, five-nodes, mixed | 2 to 5 | Lost, paused, wiped and half-connected nodes, alone and with the faults of servers |
| quarantine | 2 or 3 | A cut-off leader's disk returns, by `node detach` or after the others' rollback |
| beside-old, upgrade, upgrade-faults | 3 to 5 | Real servers of 0.3; rolling upgrades, with kills and a return to the old disk |

**The checker can fail.** It finds each of 38 errors seeded in a record. On release 0.3, three runs reported 37, 19 and 13 answers without a mirrored write, 4, 1 and 4 overtaken joins that stayed, and the invites of plain members.

## Runs

| Commit | Runs (profile and seed) | Result |
| --- | --- | --- |
| 4145cdbe | disks2 1, disks3 1 | Only checker errors |
| cccd23b1 | no fault, failovers 1, beside-old 1, disks5 1, restarts 1, upgrade 1 | Finding 1 in the last three |
| bab17215 | Seed 2 of disks2, disks3, disks5, node-disks, majority, links, mixed, restarts, failovers, beside-old | Finding 2 in node-disks |
| bab17215, 6440abd8 | The reproductions of findings 1 and 2 | Both fail |
| 07e4167e | Seed 3 of those ten, upgrade 2, quarantine 1 to 3, reproduction 1 | Finding 4 in quarantine 1. Quarantine 2 and 3 were void, by an error of the driver. |
| cce29a98 | Seed 11 of those twelve, both reproductions | Finding 4 in quarantine |
| 672830e4 | recovery-crashes 1 to 3, double-loss 1 to 3, upgrade-faults 1 and 2, long-cut 1, five-nodes 1 | Finding 3 in double-loss 1 and 2 |
| da10712f | Seed 12 of upgrade, mixed, links, quarantine, majority; the rest was cancelled to fix finding 3 | Finding 4 in quarantine |
| 47016840 | Seed 13 of those twelve, recovery-crashes and double-loss; double-loss 1 and 2; both reproductions | Finding 4 in quarantine. The other 17 pass. |

## Findings

1. **A join just after a removal's receipt was ended** if its server was down. The receipt waited only for linked servers. Fixed: it waits for all that it concerns.
2. **An overtaken join was admitted across a failover.** The time for which an edge held the join dated it late. Fixed: the edge states its arrival.
3. **Mirrored bans were missing** when a server and one mirror both rebooted onto snapshots, while the other mirror was down. Each counted the other as its read quorum.
   Fixed: a rebooted mirror counts only once it has recovered. By reading, one whose own log shows no loss then counts although its copy is old; no run tried that.
4. **Open: rosters are refused for 14.4 to 15.1 s** when two of three nodes start from old disks and a device is absent. The wait for the third node and the grace period add up. No answer was wrong.

The other alerts were stated limits or errors of the checker.

| Limit | Seen |
| --- | --- |
| A join that waits through a reboot or a restore is refused once for an earlier removal | Up to 10 times in a run, and in most runs with a disk loss |
| A removal that release 0.3 sent or passed on counts from its arrival | 3 times. In two, the path through 0.3 is inferred and was not observed. |
| Devices rejoin after a disk loss with a long outage, or while offline | A few times |

The checker's errors were these. It took its own probes for ghosts, and an SDK's timeout for a final refusal. It did not know that a stream expires a room's members when
the server leaves it, or that they can expire 5 s after their server's crash. A healed proxy delivered a dead leader's entries, which then committed legitimately.

## Not covered

- Power loss: a kill loses no unsynced write. Full, slow or damaged disks.
- Overload, storms, calls of over about 20 devices, packet loss and thin links.
- The TypeScript SDK, browsers, the SDKs of 0.3, and load balancers.
- Changes of the directory, revocation, erasure, retention, OIDC and hostile servers.
- Locks and demotions under faults, and forked rooms of version 2.
- That no server holds a media key (P7), which clients cannot observe.

## Repetition at 4b6e7ad1

Seed 9100, 16 runs, beside other load, with a driver lag of at most 108 ms. Both controls found their faults. Thirteen runs passed.

| Run | Alert | Cause |
| --- | --- | --- |
| `quarantine`, `node-disks` | After nodes started from old disks, rosters were refused for 10.17 s and 10.08 s | Open. By the code, a known loss refuses them for the grace period of 9 s, to which the nodes' start adds. It had been over 14 s. |
| `mixed` | A join obeyed a ban that had been lifted 24 s before | The checker's, by the record. The ban came 2.2 s into a one-way cut, in the direction that still worked, and the unban after the link's timeout of 3 s. The checker allows 1 s. |

## Repetition after the new takeover, key links and room version 4

A model that wrote none of these ran the checker with up to ten runs on six cores, and a driver lag of at most 150 ms. It still finds the 38 seeded errors; the control on release 0.3 was not repeated.
No rule changed. The driver gained nodes that only serve devices (`edges`, `edge-outages`), and `hall`, which adds a call of 150 devices with 15% senders. In the runs marked *,
three joins in four follow a lobby of up to 4 s, half of the rooms show names to lobbies, and listeners call `PrepareToSpeak`, `StartSpeaking` and `StopSpeaking`.

| Commit | Runs (profile and seed) | Result |
| --- | --- | --- |
| 4c2fa476 | failovers 21 and 22, five-nodes 21, mixed 21, disks3 21 | Pass |
| 4c2fa476 | * edges 23 and 24, edge-outages 24, failovers 24, mixed 24, links 24 | Pass |
| 4c2fa476 | * hall 24 | Finding 5 |
| 4c2fa476 | node-disks 21 | Finding 7 |
| 4c2fa476 | quarantine 21 | Finding 4: rosters were refused for 10.3 s |
| 4c2fa476 | majority 21, restarts 21 | The checker's. It expects a change for a silent device in `absent_members`, but a fault ended each stream within 7 s, [during the grace period](../../bugs/api/watch-reports-expiries-and-absences.md). |
| 8a791474 | Seed 25 of disks2, disks5, recovery-crashes, upgrade, upgrade-faults, beside-old | Pass |
| 8a791474 | node-disks 25 | Finding 6 |
| 8a791474 | double-loss 25 | A limit, [since removed](../roster/lost-joins.md): a device rejoined whose unacknowledged join preceded the crash and rollback by 11 ms. |
| 157a156a | node-disks 21 and 25 | Findings 7 and 6, so both are older than these changes |
| With the fix of finding 5 | * hall 24, failovers 26 and edges 26, with 60 reads a second instead of 6 | Pass |
| 4bbb3383 | node-disks 25, failovers 27 | Pass |

5. **`GetRoster` omitted all of the server's own members** just after a failover. The request itself adopted the deferred room, and read it before the finalisation whose renewal shows those entries.
   Fixed: each listing of an adopted room waits for that finalisation (`TestGetRosterOfADeferredRoomListsEveryMember`).
6. **Three nodes that were rolled back without a reboot served after a read quorum,** although their markers showed the loss. With one mirror paused, four acknowledged joins ended and a kicked member was listed for 5 s.
   A node's marker could only prove its log, not show it to be old. Fixed: a log that ends before the marker gets the mark of a copy (`TestNodesThatWereRolledBackWithoutARebootWaitForEveryMirror`).
7. **[Since fixed](../roster/lost-joins.md): after a reboot onto snapshots, four devices rejoined** whose acknowledged joins could only be on the mirror that was down for 10 s (P6). Nothing shows that loss, so the start needs only a read quorum.
   Devices also saw updates undone, for 0.1 s in the one case that was traced. In the same run a kicked member was listed for 6 s, and two writes without an answer returned with the mirror. The kick had `is_mirrored` false, so that is
   a [stated limit](../../../test/known-issues/snapshot-revives-a-membership).

Not covered: unmuting without preparation, `DecryptOrHold`, summary rosters, redirects, and what a lobby is shown (P9).

## The town hall

A model that wrote none of it added two calls to the load, with about 20 devices each, and 37 rules. Moderators on random servers act on both.

| Source | Load | Rules |
| --- | --- | --- |
| P9, the stage | Floors that are given, timed, taken or lost by a demotion; silences and hands. Four devices run a modified SDK that always sends | No frame decrypts, and no ticket permits sending, 10 s after a loss of the right or before any grant. A floor holder is decrypted. Final roles and queues are equal |
| P9, guests | Knocks, admissions, refusals, bans, kicks, removals, rejoins, a lock, and links that are limited or revoked | No key, roster or join precedes an admission or follows a removal. An admission lasts through every fault. A token opens nothing else. A lock stops strangers and links, and keeps members |
| P3, P5 | Summary rosters, and listeners that unmute without preparation | The members, the count and the pages are right in 10 s. Held frames decrypt |
| Messages, names | Messages to moderators and to single members | At most once, to their recipients only. `delivered` is true, and is the result for a settled pair. Each name and kind is the token's |
| Streams | Two backends on each server, down for up to 8 s and 58 s. Invitations that are accepted, declined or withdrawn | `WatchEvents` has each event once, and refuses a cursor only after a disk loss. `WatchMyRooms` is right in 10 s. `GetMembershipStates` gives each leave, and no false one |

A rule applies only where the order of two opposing requests is certain: on one server, or after 5 s of connection. **The checker can fail.** It finds 37 of 37 new seeded errors, and the earlier 38.
An SDK without the receiver's check of the role gave 1,893 violations of P9 in one run.

| Commit | Runs (profile and seed) | Driver lag | Result |
| --- | --- | --- | --- |
| 7763a71b | Without the town hall: seed 41 of disks2, disks3, disks5, node-disks, double-loss, recovery-crashes, failovers, mixed | 41 ms | Pass |
| 52100e52 | Seed 1 of no fault, failovers, links, restarts, disks3, node-disks, mixed, majority | 251 ms | Pass |
| eb1181fc | Seed 2 of no fault, disks2, disks3, disks5, restarts, edges, edge-outages, long-cut, majority, links, failovers; disks2 3, node-disks 3 | 335 ms | Pass |
| eb1181fc | Seed 2 of double-loss, recovery-crashes, quarantine, node-disks | 266 ms | Finding 4: rosters were refused for 10.3 to 13.7 s. In node-disks a join took 10.05 s. Six runs saturated the three cores |
| eb1181fc | mixed 2 | 188 ms | The checker's error of `absent_members` again. It now counts from the stream's opening too |
| bce1f74c | Seed 4 of no fault, disks2, disks3, node-disks, double-loss, recovery-crashes, majority, links, failovers; disks2 5 | 85 ms | Pass |
| bce1f74c | restarts 4 | 53 ms | A [stated limit](../../../test/known-issues/leaver-listed-after-a-heal): a stream opened 0.17 s after the home server's start, and listed five leavers. The two that were traced stayed for 0.3 s |
| bce1f74c | disks3 5 | 91 ms | Finding 8. Unmirrored writes returned with their mirror, a stated limit. The replay began a second grace period, in which rosters were refused for 14.4 s (finding 4) |
| 2d9db21d | Floors of 50 s across six outages of 20 to 25 s: reboots of one server, of three nodes and of all servers, a reboot behind a cut, a wipe, a snapshot | 46 ms | Pass |
| dd1990e6 | Seed 6 of mixed, node-disks, failovers, links, restarts | 83 ms | Pass |
| dd1990e6 | disks3 6 | 87 ms | Finding 4, and [the limit of snapshots](../../../test/known-issues/snapshot-revives-a-membership), twice. While the only mirror with them was away, a removal was undone for 0.4 s, a link of 3 uses was redeemed 5 times, and a leave and an unanswered ban were missing |
| 4af1d4b1 | Seed 7 of mixed, node-disks, disks3, failovers, restarts | 82 ms | Pass |
| 4af1d4b1 | links 7 | 32 ms | The checker's: it took a `RemoveFromCall` for a ban. The moderator's server was cut off and had not seen the guest's join, so the removal [named no membership](../../../proto/README.md#the-order-of-joins-and-removals). The guest stayed, and its next join had to knock |

8. **Open: [an earlier kick that returns late hides a restored join](../roster/lost-joins.md#an-earlier-kick-that-returns-late)** on a third server.

The load grew: tickets, links and timed floors came with eb1181fc, and demotions, kicks of guests and the slow backend with bce1f74c.
After a disk loss, the history may now have two joins of one membership.

Not covered: rings, transfers, closing the call, `guest_rule` and `knock_when_locked`, several OIDC issuers, the LiveKit gateway, the stage's refusal of release 0.3, and calls of over about 30 devices.

## A new driver, with every feature in each run

The earlier drivers were gone. A model that wrote none of the product wrote another from the brief, the promises, the manual and `go doc`: a Go module that uses the public SDK, the API and the command line,
and a checker in Python with about 70 rules. Neither is in this repository. It read the product's code only to explain findings.

### Method

A run has 150 s of load and at least 22 s without, in its own network and PID namespace. Each path between servers and between nodes has a proxy, and those between servers delay by 3 to 24 ms. After a cut, a proxy either delivers
what it held or resets the connection. A run has about 700 memberships in 25 rooms, and 400,000 checks. The seed fixes the faults and each actor's choices, but not their timing. Up to eleven runs shared three cores,
and the driver's timer was at most 289 ms late. A *reboot* removes the marker and changes the boot ID. A *snapshot* is restored in place, so birth times stay.

Most features are checked as *registers*. One client at a time writes a value and repeats the request until it has a final answer. A reader may then see the last value that must have reached it, or any later one.
A value must have reached a read on the writer's server at once, and any other reader after 10 s of connection.

| Source | Load | Rules |
| --- | --- | --- |
| P1 to P3, P6, P8 | Joins, hang-ups, silent devices, outages, updates; `GetRoster`, `WatchRosters` and devices' rosters | As above. A refused join is never listed. Each member of `absent_members` is added or gets its leave |
| P4, P5, P7 | Two frames a second from each speaker, up to 4 s late across cuts; unmutes with and without preparation; buckets | As above, with `DecryptOrHold` |
| Moderation | Bans, kicks, removals, suspensions, renames, a lock, and closing by `EndCall` and by `join_call_level` | Each join's result, each read and each device agree with the register. A lock keeps its attendees |
| Transfers | A room passes among the users of all servers. Eight others race a transfer with another server's ban of its target | Registers. A former owner can neither transfer nor ban the owner. An acknowledged transfer wins everywhere |
| Room lists and rings | Invitations to servers outside the room, which are accepted, declined or withdrawn; rings of 3 to 45 s between all servers | `WatchMyRooms` is a register. A ring lasts until its end, its answer or its cancellation, and no longer |
| P9, the stage | Floors, silences and hands. A device keeps frames on an unused track, and sends them 10 s after it has lost its right | Roles are registers, and no such frame decrypts |
| P9, guests | Links on another server than the moderator's, limited and revoked links, `guest_rule`, `knock_when_locked`, bans | No key, roster or join before an admission. Each result has its decision. A token opens nothing else |
| Lobbies, summaries | Half of the joins follow a lobby, and most listeners have a summary | Counts, pages and `IsClosed` are right. Names need the setting. A lobby gets no key |
| Messages, names, `WatchEvents` | Messages to members and moderators | As above |

| Profile | Servers, by their nodes | Faults |
| --- | --- | --- |
| restarts, links, long-cut, disks | 3 or 4 of one | Kills, pauses, reboots, crash loops; one-way and relayed cuts; 90 s; wipes and snapshots, some with a paused mirror |
| failovers, small-calls, hall | Up to 3 + 2, and 3 or 1, and 1 | Killed, paused, isolated, wiped and rebooted nodes, mostly leaders. With 80 further quiet calls, or one of 150 devices |
| mixed, overlap, node-disks | 3 + 1 or 3, and others | All kinds in turn; three independent series at once; lost majorities and all disks of a server. In the last two, wall clocks step within 25 minutes |
| beside-old, upgrade | 3 or 4, with 5db3917 | Faults beside two servers of 0.3; a rolling upgrade of servers and nodes, the move to room version 4 during the calls, and then the town hall |

**The checker can fail.** It finds each of 56 errors seeded in a record. It first missed a wrong count of a summary, because refused joins widened the permitted range. That rule is now strict.

### Runs

| Commit | Runs (profile and seed) | Result |
| --- | --- | --- |
| 0b833afd | Seed 1 of no fault, restarts, failovers, links, disks, beside-old, upgrade | Pass, after corrections of the checker |
| 75fa2c2a | Seed 2 of restarts, links, long-cut, disks, failovers, mixed, hall, beside-old, upgrade | Eight pass. In restarts, the driver repeated an invite whose `ring_until` had passed, and took the refusal for success |
| 75fa2c2a | Seeds 3 and 4 of small-calls, overlap, node-disks | Finding 11 in small-calls 4 |
| f37a79cb | Seed 5 of failovers, small-calls, overlap, mixed, hall, disks, beside-old | Finding 11 in failovers |
| fbe718b8 | Seeds 5 and 6 of failovers, restarts, links, for 110 s | Finding 11 in failovers 5, and finding 10 in restarts 5 and links 5 |
| b3d89001 | Seed 7 of failovers, small-calls, overlap, node-disks, hall, upgrade, disks, links | Finding 10 in node-disks, and the second case of finding 9 in overlap |
| 35aa5b0e | Seed 8 of no fault, restarts, long-cut, mixed, beside-old, failovers, overlap | Pass |
| 7492e6be | Seeds 9 and 10 of small-calls, node-disks, overlap | Finding 12 in node-disks 10 |
| de6ca8e8, with the fixes | Seed 11 of all but mixed, and the reproductions of findings 10 to 12 | Ten runs and the reproductions pass. In small-calls, a server elected a leader twice before any fault, and one read failed as `UNAVAILABLE`. Fourteen federations had just started on three cores, beside a run of CI, and `/readyz` timed out on every server of that run. So starvation is the likely cause, but it is not proved |
| 0f60e303 | Seed 12 of small-calls, failovers, overlap, node-disks, restarts, links, upgrade, and the reproductions | Pass |

None of the 74 runs lost an acknowledged event, or broke P1, P2, P4, P5, P7 or P9.

### Findings

9. **`WatchRosters` reported live members as `ENTRY_EXPIRED` after a disk loss.** With 2,000 devices and 2,000 packets a second, a stream named about 640 as absent, and 1 s later expired about 530 of them, which then resumed.
   A script for a bug of release 0.2 showed it in 4 of 4 runs, and in 0 of 2 on release 0.3. [Fixed](../../bugs/api/watch-reports-expiries-and-absences.md), and the script passes.
   In a second case, seen once after an outage of 40 s, a stream gave a silent absent member `ENTRY_EXPIRED`, and never its leave. That is fixed too, and has not recurred.
10. **A membership that was dropped with `CALL_ENDED` returned** (P3). A moderator set `join_call_level` and reset it while the member's server was paused or cut off. `GetMembershipStates` gave the reason, then none, and then
    listed the member. After a ban and an unban it stays ended. [Fixed](../roster/stage.md).
11. **A failover of the caller's server ended a ring,** if the invitee's server had been in the room, and an earlier invite had been withdrawn since. [Fixed](../roster/invitations.md).
    The first case ended only 1.4 s early. The wrong guess was a conservative age on the new link, and the rule got 3 s of tolerance. The next ring ended 18 s early, and the tolerance is gone.
12. **A server that started from a snapshot refused an invitee for good,** although the invite was mirrored. It answered a waiting bootstrap from its old state, just before its replay ended. Release 0.3 does the same. A lost ban
    admitted nobody. [Fixed](../failures/mirror-recovery.md).

Two observations broke no promise. `WatchEvents` omits a guest's ban, which is no control event. A knocker whose node was paused learnt of its admission 12.5 s late, since a knock has a timeout and no probe.

### Relaxed rules

| Rule | Why the text permits it |
| --- | --- |
| A removal dates a leave only once the home server or its devices show it | A leave is recorded when its home server commits it, and a ban does not cross a cut. Other rules time the removal from its receipt |
| A kick across a cut may end a join that was requested after its receipt | The two are concurrent, and the more restrictive wins. `RemoveFromCall` and `EndCall` have no such exception |
| A banned device may first get `LEASE_EXPIRED` | The [rule for backlogs](../../../internal/core/README.md#backlogs). Its rejoin was refused |
| `RemoveFromCall` may fail as `NOT_FOUND` | Only for a user who has no membership that the server must list. It had been kicked |
| `WatchEvents` need not have floors, silences and guests' bans | It promises call entries, leaves and control events |
| Final heads may differ by an event that was written during the final reads | A device becomes a listener a minute after it stops speaking |
| An unmirrored write may be lost with its disk; a first roster just after a cut may list a leaver; rosters may be late after a start from an old disk | Stated limits, and finding 4. Only the second occurred: 12 times |

The checker's other errors: it took a hang-up's receipt for the reason of a lease that had expired before, and expected a knock to be listed after its decision.

Not covered: power loss, overload, thin links, calls of over 150 devices, the TypeScript SDK, load balancers for devices, OIDC, LiveKit, retention, changes of the directory, hostile servers, and two disks lost together.
The SDK of release 0.3 only ran one call, and was refused by name on a stage.

### The reproductions of earlier releases

The 103 scripts that reproduce bugs of releases 0.2 and 0.3 ran on 0b833afd, six at a time on three cores and beside other runs: 89 passed, 5 failed and 9 could not run. Those 14 were then examined with little or no other load, on 5d1497ad or later.

| Script | First result | Cause | Then |
| --- | --- | --- | --- |
| Slow resumes after a disk loss | Failed | Finding 9 | Passes since its fix. Senders are still muted, as on release 0.3 |
| A silent listener delays an unmute | Failed: 4.76 s | It calls `Update`, which waits by design | A copy with `StartSpeaking` and `DecryptOrHold` passes: under 0.01 s, and no frame lost |
| Source affinity keeps a hung node | Failed | The manual now forbids that configuration | A copy with the manual's algorithm and check interval passes |
| A first join after 15,000 past members | Failed: 10.18 s of 10 | It uses `JoinRoom`, and shared its cores | 8.83 s alone. With past attendees instead, 0.13 s |
| `rollcall join` with 40 senders | Failed | Probably the shared cores | Passes |
| Three that need `nft`, `rclone` or a package registry | Could not run | The environment | Pass |
| Two that need a pair of servers without a link | Could not run | [Three mirrors](limit-review.md#ported-reproductions) | Copies with eight servers pass |
| Three that need a mirrored ban while a mirror is down | Could not run | The write quorum | Copies without that precondition pass |
| A rollback to release 0.1 | Could not run | That release is refused as a peer | Not repeated |
