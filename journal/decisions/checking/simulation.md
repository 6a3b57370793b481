# Simulating the real server

## The problem

A fault scenario on real processes takes minutes and tries one schedule. The bugs that were left need two
or three faults within seconds of each other, so the search needs thousands of schedules.

## Options

| Option | Outcome |
| --- | --- |
| A deterministic scheduler over the pure cores | Exact replay, but without the engine, links and mirrors, whose interplay caused most of the bugs below. Not built. |
| **`server.Run` and the SDK in a `testing/synctest` bubble** | Chosen. 0.6 s of CPU time per seed, with the benchmark's own driver and checker. A seed does not fix goroutine order, so a failure prints its whole timeline. |

Virtual time stands still while a goroutine waits for a mutex, and Pebble holds one while it rotates its log
and waits for the fsync. A simulated fsync therefore takes time only while the log is under 64 KiB.

## Bugs in the product

The first 2,000 seeds gave 35 failures. After each round of fixes new seeds were run: 2,001 to 5,000 gave 6
failures, and 5,001 to 11,000 gave 7. At commit 6c5f04d, seeds 1 to 8,000 pass. Every new range so far has
found something, so more seeds probably will.

| Found by | Bug | Fix | Test |
| --- | --- | --- | --- |
| Seed 163 | A server that was cut off from an origin within a second of meeting it had no signed renewal to pass on. | A peer's first renewal is signed. | `TestMembersOfACutOffServerReachAServerThatEntersLater` |
| Seed 796 | After a rollback, a resume was refused at 2 s although a mirror with a 900 ms round trip was about to return the join. | The resume of an unknown membership waits until 8 s after the start. | `TestResumeWaitsForAMirrorThatAnswersLate` |
| Seed 554 | A resume during a restore was forgotten when its connection closed, so the lease fired 5 s later. | It stays as a keep-alive. | `TestResumeDuringRecoveryCountsAfterItsConnectionCloses` |
| Seeds 922, 1105 | A device whose room join was lost with a disk was refused for good, as if kicked. | Only an explicit leave or ban stops a rejoin. | `TestDeviceRejoinsWhenItsOnlyCopyIsLost` |
| Seeds 1388, 1597 | A wiped server never got back the call events of a server that had left the room. | It asks former servers after each start. | `TestWipedServerGetsBackTheEventsOfAServerThatLeftTheRoom` |
| Seed 1903 | At a heal, a stale forwarded renewal beat the origin's own link and showed a ghost for 89 ms. | Forwarded renewals wait 2 s on a new link. | `TestHealBringsNoGhostFromAServerThatMissedTheLeave` |
| Seed 1972 | A device that stopped reading before its first frame had nothing to echo, so punctual keep-alives counted as old. | A message is also dated from the one before it. | `TestDeviceThatNeverReadsKeepsItsLease` |
| Seed 4245 | A wiped server discarded the summary of a server that had entered while it was down. The two never met. | It asks again after the restore. | `TestWipedServerMeetsAServerThatEnteredWhileItWasDown` |
| Seed 4600 | A second refusal of a banned entrant was charged to the next waiting user. | A refusal names its user. | `TestRefusalOfABannedEntrantFailsNoOtherUser` |
| Seeds 6795, 7819 | The grace period ended at exactly 5 s, so a device that could reach its server just in time had not dialled yet. | It is 6.5 s, which a start with a missing device now takes to become ready. | `TestDeviceThatCanReachItsServerAfterFiveSecondsKeepsItsMembership` |
| Scripted | On a slow link the 2 s fetch timeout queued several copies of each history page: 2,862 of 4,023 events in 2 minutes. | One request per peer at a time. | `TestHealConvergesAheadOfHistoryWithoutActivity` |
| Scripted | Behind a 3 s fsync, keep-alive replies came too late, and the call was muted. | An empty reply goes out after 1 s. | `TestSlowDiskShedsJoinsAndTheRunningCallLosesNothing` |
| Scripted | Joins were shed only in the last second of each such fsync, so the disk never rested and renewals stayed stale. | Shedding goes on for twice the commit's duration. | The same |
| Scripted | Receivers asked each second for keys that were only queued. 60 senders at 128 kbit/s drained in 68 to 84 s. | No requests to a peer whose keys arrive 2 s late: 49 to 52 s. | `TestRequestsPauseWhileThePeersKeysArriveLate` |

A wrong guess: the last one looked like a backlog that never drains, and its commit message says so. A longer
wait showed that it only drained slowly.

The harness had one bug too: the fault schedule cut the link between two servers of one `isolate`.

## What the checker demanded of any implementation

These rules were narrowed, each with a test on both sides in `internal/bench/check/outages_test.go`.

| Seeds | Demand | Why it cannot be met |
| --- | --- | --- |
| 196, 436, 823 and others | A wiped server serves within 10 s, with both mirrors unreachable. | It must not answer before it has caught up. |
| 620, 1297, 3370, 2357 | A membership survives a rollback with no reachable copy of its join. | The server cannot tell that resume from one whose leave it also forgot. Re-creating the entry would risk P4. |
| 6674, 7152 | The same after a wipe, when one mirror missed the join and the other is unreachable. | Waiting for both mirrors would let one dead server block a restore. |
| 10952 | An unmirrored event survives a wipe, because an isolation delayed its receipt past the wipe. | It had one copy. |
| 1583 | No second-hand addition at any instant after a heal. | Without the heal, P3 requires that addition, and a heal 1 ms ago cannot be known. |
| 1623, 3235, 3555 | A removal stays final when its only reachable copy was lost. | P3 then requires agreement with servers that never saw it. |
| 476, 788, 1306 | Decryption 10 s after a request, while no server of the room was reachable. | The join could not be made. |
| 822, 845 | A keep-alive counts on a connection to a killed process. | Nobody received it. |
| 1019, 1071 | A server keeps the roster after its only user is banned before the acknowledgement. | It has left the room. |

The first version excused a wiped server whenever any two servers were unreachable, and a ghost for the whole
10 s allowance. Both were too wide. It now uses the real mirrors, and 5 s.

## A key backlog on a very slow link

The backlog test was first written at 64 kbit/s, and failed. An event waits behind the link's initial window of
64 KiB: 7.6 s there, 4.6 s at 100 kbit/s and 3.9 s at 128 kbit/s, to which the test was moved.

| Attempt | Result |
| --- | --- |
| A window of 24 KiB | Meets 5 s, but a 10 MB burst takes over 5 round trips, and one capped-link test reaches 920 ms of 800. |
| 24 KiB, then up to 256 KiB | The burst recovers, but the leave is late again if the cap begins right after other traffic. |

The [audit](promise-audit.md) later changed the window, and put the test back. A link's rate is unknown for one round trip, so its first burst trades the slowest
supported link against a round trip for every large rotation.

## Several disks

Seeds 20001 to 22000 passed at commit 2704aeb, and 2 of seeds 30001 to 32000 failed at 21ef388. The audit's multi-disk generator
had not been kept, so `TestMultiDiskSchedules` is a new one. Against a5ba353, 11 of its first 1,500 seeds failed. After
[lost leaves](../failures/lost-leaves.md) were fixed, a variant that turns a third of all faults into disk losses failed 15 of 800.

| Schedules | Cause | Change |
| --- | --- | --- |
| 1 of the 11 | An isolated server fired a lease and was wiped. The device resumed. | Product: [lost leaves](../failures/lost-leaves.md). |
| 1 of the 11 | Two servers lost a hang-up, and a device listed the member again. | The same. |
| 1 of the 15 | A late mirror returned a leave, which made the server ready. It renewed at once, and stated the leave only at its next tick, so a peer showed a ghost for 1.1 s. | Product: the marks precede the renewal. |
| 8 of the 11 | A server and a mirror lost their disks, and the other mirror was unreachable. | Checker: the allowance begins with a mirror that has a copy, or with all mirrors. |
| 1 of the 11 | A pause of 0.7 s restarted the gap of a device that was silent for 20 s. A short enough pause cannot be detected. | Checker: a pause under 1 s extends the gap by its length. |
| 4 of the 15 | A device rejoined on a server that had lost the room, and could reach no other. | Checker: such a server does not count as one of the room. |
| 10 of the 15 | A server and both its mirrors lost their disks, and its users were no longer in their rooms. These were sorted by their faults and errors. | Generator: it no longer draws that. |
| Multi-disk seed 11150 | Receivers had dropped the keys of an expired sender, which returned and took them for delivered. They asked 3 s later. | Product: after 35 s without a confirmation, a sender repeats all its keys. |
| Multi-disk seed 20445 | A home server lost the only copy of a hang-up. While it waited for that device, another restarted server added the member second-hand, as agreement with its peers requires. | Checker: that is no ghost within the allowance. |
| Seed 30391 | The rollback's copy was taken between a join's request and its commit, and no mirror had the join. The checker dated the join by its request. | Checker: also by its first sighting. |
| Seed 31902 | A stalled device read an unmirrored receipt 27 s late, after the rollback that destroyed the event. | Checker: that receipt is dated by the event's first sighting. |
| Seed 71989 | A rollback took an unacknowledged join and its room. A slow mirror returned the join 16 s after the start, with an overdue lease, and the device rejoined. | Checker: such a join is protected once its server lists it again. |

Each change to the checker has a test on both sides in `internal/bench/check/disks_test.go`.

## A slow handshake

Of seeds 70001 to 72000, 70392 failed with a real defect. A device stalled for 5 s inside its handshake, so its resume was dated 5 s early, and its lease fired
14.96 s after it. The Go SDK now sends a keep-alive at the first frame after such a handshake. The TypeScript SDK gives a redial 6 s, and still has the gap.

## A limit on packets

A collapse showed only on separate machines, so memnet got a token bucket for a host's packets. The test plays about 700
devices against 1,500 packets a second, with and without a crash of 3 s.

| model | with the budget's feedback | with its loss signal removed |
| --- | --- | --- |
| A timer for each dropped segment | 3 of 4 crash runs broke P3 and P5: a snapshot waited for the slowest of its segments. | 8 of 8 runs collapsed, with 65 to 74% of packets dropped. |
| One timer for each connection, as in TCP | 1 of about 200 runs broke P1: 18 joins took over 5 s to replicate. | 8 of 8 failed. |
| Small segments also share a retransmission | 32 of 32 passed. | Only 1 of 6 failed. |
| The same, with calls of 100 instead of 70 (kept) | 40 of 40 passed. | 6 of 6 failed. |

The one failure did not recur, and its cause is not proven. The link between the servers loses packets with the devices
while the budget probes above the limit, and its segments were seen to wait up to 2.5 s.

The first crash run lost 15 memberships. memnet could not be peeked at, so no resume mark gave priority; with marks none was lost.

## Node faults

At fd31541, 8 of 2,000 node schedules failed, and 5 of 4,500 of all kinds. Most had one cause.

| Seeds | Cause | Change |
| --- | --- | --- |
| 20216, 20576, 20603, 21290, 21577, 21812, 21832, 7540119, 7540354 | A stalled device wrote keep-alives to a lost node, and could not dial another. No node can tell it from one that vanished. | Checker: those keep-alives are a gap, like those to a killed server. They still count while the device can dial. |
| 10216, 20634 | A joiner's peer was offline until its lease fired. The checker leaves such a pair out, but saw only the peer's last interruption. | Checker: it sees all of them. |
| 7550147 | A pause postponed a lease until under 40 ms before the only final read, so the leave was in flight. It looked like lasting divergence. | Driver: the extra reads for a lease that may fire now allow for outages. |
| 1491 | A `Join` waited in a paused node, and replaced that of the restarted app. | Product: a [tighter bound](../roster/stale-requests.md) on its decision. |
| 9300717 | A device stalled just after a resume that an edge refused between two leaders. | Product: the edge holds the `Join`. |
| 9440143, at a device round trip of 300 ms | Two of five nodes were lost. A device noticed its own after 6.5 s, dialled the paused one, whose kernel accepted, and waited 5.5 s more. | Product: the Go SDK dials a third after 1.5 s. The TypeScript SDK already overlaps its dials. |
| The same, in 2 of 16 runs | A join began 2 s before the second loss, and waited for a device of that node, which P8 exempts for 10 s. | Checker: that one pair has those 10 s. |
| 11001308 | The same, but the joiner lost its own node 5 s into its join, while it waited for a device of another lost node. | Checker: the same for either device of a pair. |
| Coincident seed 9801275, at 300 ms | A leader answered a keep-alive and was lost with it. Stale confirmations made the device send two extra ones behind the next, the last 9.7 s after the one that counted, and it then went offline. The loss credit covers 8.5 s. | Product: the SDKs send no extra keep-alive behind an unanswered one. A credit of 5 s would leave P2 no margin. |
| Coincident seed 9900199 | A server whose mirrors were isolated acknowledged a ban, and was wiped within 0.1 s. The user joined after that. The checker dated the ban by that join, and so overlooked the outage between them. | Checker: a ban that may have lost every copy binds no later join. |
| Coincident seed 9900872 | A leader was lost 0.3 s after a join on a peer at a round trip of 900 ms. The election took 1.1 s, the new link three round trips and its summary a fourth, so P1's 5 s were missed by 28 ms. | None. It needs links that followers keep open, or a round trip less in the handshake. |

Devices that act just as a fault begins or ends are rare in these schedules, so `TestCoincidentSchedules` adds such actions to every fault.

## A rollback that leaves no trace

Seed 7520409, at a device round trip of 300 ms, breaks P3, P4 and P6. A device's last keep-alive is at 61 s. Its server writes nothing from 72.8 s, is isolated
at 79.3 s, fires the lease at 81.2 s, and is rolled back to 72.8 s. No mirror or peer has anything that the disk lacks, so the device resumes. That is the
first row of [what no design can do](../failures/lost-leaves.md#what-no-design-can-do), and the checker rightly reports it.

This one schedule could be told from a power loss, because the peers had renewals until the gap was 18 s. With the isolation 4 s earlier it could not.

| Option, none built | Covers | Cost |
| --- | --- | --- |
| The resume states its last written keep-alive, and a renewal 15 s after that ends the membership | Cuts that begin in a lease's last 5 s | A field in both SDKs. The last confirmation will not do: P6 protects a device that only stopped reading. |
| A log record every few seconds while there are calls | Every copy that is older than the cut by that much | A quiet call writes nothing today. A server with joins or leaves has such records anyway. |

## A forwarded renewal with an old date

In seed 9450558, two servers woke from a pause after an origin had died. One passed on the origin's last renewal, which it had just learnt, with its room's
date, which was 18 s older. The other had never heard the origin, tied that renewal's number to that date, and so capped the true dates of all other
forwarders. Its roster lost the members 15 s before theirs. The ledger now ties an unknown incarnation to the time of arrival, which a forwarder could always claim.

## A restore at 64 kbit/s

In multi-disk seed 9430947, a wiped server shows a member 0.35 s after its allowance, when the cap ends. Its only reachable mirror is also the server that it mirrors, so 28 KB of
refill precede 17 KB of its own log and 22 KB of the room's events, at 8 KB a second. This is the known limit of a link with too little bandwidth for its events.
Restoring first would save 3.4 s here. It was built only [later](../../bugs/recovery/refill-delays-restore.md): the refill is the other server's only copy, and any log of twice the size misses the 10 s in either order.

## A first dial that a power loss takes

In seeds 7530460 and 9450065, a server lost power during a joiner's handshake and was back within a second. The dial had its TCP connection and nothing left to
send, so it ran alone for 15 s. The Go SDK now starts another after 8.5 s. The TypeScript SDK still gives such a dial 15 s.

## The last sweep

At d9ffaac, node seeds 12000000 to 12001999 pass. At 51747a3, so do 1,000 multi-disk and 500 overlapping ones, and all but one of 1,000 single-disk ones.

Seed 11100013 is open, and reports `P3.departed_member_kept` in most runs. A rolled-back server is ready before its mirrors, at a round trip of 900 ms, return a
mirrored join. The checker takes that member's absence from its first roster for a leave. The late replay brings the member back until its lease fires, 16 s later.
That reading is from the timeline alone. The server now [waits for such mirrors](../../bugs/recovery/slow-mirrors-after-rollback.md).
