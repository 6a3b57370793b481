# Auditing the promises

A review by a model that wrote none of the code under review. It read the checker against the promises, ran new
scenarios on real processes, and wrote a recorder that shares nothing with the checker (`test/recorder_test.go`).
The same model wrote the fixes. Another model [reviewed](#second-review) the six removed false reports and the first
three product fixes; nobody else has reviewed the rest.

## The checker's excuses

The [simulation](simulation.md) had narrowed seven rules.

| Excuse | Verdict |
| --- | --- |
| A wiped server's allowance starts with a connected mirror | Kept: it must catch up before it answers. It also covered every rollback after any earlier wipe; now only a copy from during a restore. |
| A rollback without mirrors may cost a membership | Too wide. It ignored the age of the copy, and servers of the room that had the join. Narrowed; the product passed. |
| A second-hand addition within 5 s of a heal | Kept. It lies inside the 10 s allowance for a new path. |
| A leave that a disk lost may return second-hand | Kept: the server has no trace of it. Devices stay strict. |
| P5 waits while no server of the room is reachable | Kept. No join can be made. |
| A keep-alive to a killed process is not delivered | Kept. A device that fails to redial is still caught. |
| A server whose only entrant is banned drops the roster | Kept. It is not in the room. |

Two older excuses were wider than P1: any unmirrored receipt, however long before the disk loss, and a disk
loss on any second server, mirror or not. The checker now follows the copies. The driver also skipped a wrong
plaintext during a rejoin.

These false reports were removed, each with a test:

| Report | Cause |
| --- | --- |
| 18 violations after a fault with `for_s` 0 | An empty outage was no restart. |
| `rosters_disagree` at the instant of an expiry | A device was ahead of its server's stream. It may now be, by 1 s. |
| `wrongful_leave` for a hang-up | The SDK sent its join between the record of the hang-up and the call. |
| `wrongful_leave`, seed 60033 | Only a device's last interruption was remembered. |
| `join_not_replicated`, seed 9858 | A lost join was protected again while its device was isolated. |
| P4 after a leave that nobody had committed | A snapshot that lacked a lost join counted as a leave. Removed only where no copy was reachable. |

## Bugs in the product

| Promise | Bug | Fix |
| --- | --- | --- |
| P4 | A lease fired, the server was rolled back and cut off, and the device resumed and got new keys: 697 P4 violations in 10 calls. | A resume reports the removals that its device saw: 0. One device was alone on its server, and its return still breaks P3 and P6. |
| P3, P4 | The short-outage path showed a member whose unmirrored hang-up was lost. The returned renewal can be 26 s older than the crash. | Resumes report hang-ups too. |
| P5 | After a pause, old key payloads looked like a backlog, so the one key request of a resume was dropped. | That request always passes. `faults-hall`, cut to 78 s in the simulation, failed 3 of 5 runs before and 0 of 3 after. |
| P5 | 178 receivers lacked a key for one frame, in a run whose generator lagged by 705 ms. Delivery reports gave up after 600 ms. That cause is inferred. | Reports wait up to 2.4 s for many recipients, or for one known to be slow. |
| P1 | At 64 kbit/s an event waited 7.6 s behind keys; `faults-disks` had 12 violations. | See below: 4.7 s, and 0. |

Options for the first one that were not built: ending every old membership after a start without mirrors, which
breaks P6 in each such restart; and noticing a copied directory by its inode, which misses disk snapshots.

### The window

Bytes sent before the first acknowledgement are in the queue whatever is learned later, so 5 s at 64 kbit/s
allows under 40 KB. Replacing the link instead would resend every room's summary on the same slow path.

| Burst on an idle link, 40 ms round trip | 30 KiB | 48 KiB | 250 KiB | 300 KiB | 1 MiB | 10 MB |
| --- | --- | --- | --- | --- | --- | --- |
| First window 64 KiB | 20 ms | 20 ms | 61 ms | 61 ms | 101 ms | 181 ms |
| 32 KiB, then 256 KiB | 21 ms | 61 ms | 61 ms | 101 ms | 100 ms | 181 ms |

A smaller first window alone failed the test: ordinary joins had left it at 77 KB. It now grows only when three
quarters of it are used. At 64 kbit/s the backlog takes about 105 s to drain, where 26 s would carry the keys once:
the rest is answers to repeated key requests. That case of the test first allowed 2 minutes, and missed it in 3 of 25 runs.
It now allows 4; no promise bounds this drain. The case at 128 kbit/s and the 5 s for the leave are unchanged.

## Odd figures

| Figure | Explanation |
| --- | --- |
| Heal to convergence of 65 s | A heal was charged with servers that entered the room later. Fixed; the maximum is now 7.8 s. |
| 39 incomplete joins | In a simulated run of the same calls, every one was a device that churn removed before its server or its room was reachable again. |
| Leave to lockout of 18.6 s, with no P4 violation | In the simulation, such a sample came from a muted sender that switched to a key under which it sent no frame. The figure overstates; not changed. |

## Runs

All on one shared machine with 32 cores. Load is the one-minute average at the start and the end.

| Scenario | Seed | Load | Result |
| --- | --- | --- | --- |
| `faults-overlap` | 90417; 61873 | 65 to 23; 10 to 9 | Passed both |
| `faults-disks` | 77213 twice; 2209 | 59 to 39; 69 to 28; 10 to 9 | 12 of P1; passed with the new window; passed |
| `faults-hall` | 40961 twice | 30 to 44; 22 to 28 | 178 of P5; passed after the change to reports |
| Two servers, extreme field values | 5521 three times | 65 to 32; 27 to 31; 22 to 26 | 18 and then 1 false reports; passed |
| A lost leave | 31 twice | 59 to 64; 30 to 27 | 773 violations; 3 |

The recorder passed with 266 receipts, and 61,150 attempts of kept keys on late frames. Of 1,400 random schedules,
two gave false reports. Another 1,900 let several servers lose their disks, 1,500 of them with caps down to
64 kbit/s, and 20 failed. Three were false reports that are fixed. Two are false reports that remain: a join
that waited for an unreachable room after a rollback, and a rolled-back server's first snapshot, taken for a leave,
while a slow mirror was still returning the join. The rest were sorted by their fault lists, and not each traced:
they appeared to be [lost leaves](../failures/lost-leaves.md), or to lose every copy of a room. [Later runs](simulation.md#several-disks) traced such schedules.

A simulation of 220 calls often hangs, because a simulated fsync holds one of Pebble's mutexes. Real time is not affected.

## Second review

By a model that wrote none of these changes. Each narrowing has a two-sided test that failed before it.
Random schedules 1 to 1,000 pass with the narrower rules; no scenario was run on real processes.

| Removed report | Verdict |
| --- | --- |
| A fault with `for_s` 0 | Kept. A restart begins an allowance, however short it is. |
| A device 1 s ahead | Too wide: it excused any wrong state under 1 s, even if the server never changed. The stream must now follow within that second. |
| A join that overtook a hang-up | Kept. P6 does not protect a device that asked to leave, and P2 and P4 still apply. |
| Earlier interruptions | Kept. It applies the existing rule to every interruption. That rule samples only the instant 5 s after the restart. |
| A lost join during an isolation | Too wide: it covered joins that had survived, and one interruption ended the protection for good. Now it ends when the home server lists the member, and an interruption only restarts the 10 s. |
| A snapshot without a lost join | Too wide: it covered every later snapshot, so a real leave could escape P4. Now only until the home server lists the member again. |

The product was read and tested in the simulation, and not changed by this review.

| Change | Finding |
| --- | --- |
| Old keep-alives skip the gate; none each second in silence | None. Pauses of 4 to 70 s cost no membership, with a device cut off until 4.99 s after each. |
| The key request of a resume | None, by reading. The SDK sends it as one message, and each resume has a new endpoint. |
| Resumes report departures | **Breaks P6.** Reports count before any check of the reporter. In the first 8 s after a plain restart, a user of that server who had never joined the room ended a live device's membership four times, given its IDs. So did a banned user. The threat model allowed this to members only, and once. |
| The same | **Leaves a P4 gap.** A removal that a device learns from a snapshot is not reported. With the only witness reconnecting across the removal, a rollback without mirrors revived the membership, with keys, in 3 of 3 runs. |

Both were then fixed by the author of the engine, with the review's reproductions as tests; nobody has reviewed that fix. A report
counts only if its user may join the room, and never against a membership that this run created. Demanding a live membership
of the reporter was rejected, since the rollback may have taken that too. Both SDKs report what a snapshot removes, and
withdraw the report if the member is added again. `faults`, `faults-overlap`, `faults-disks` and `faults-hall` pass with that and the narrower checker.

## Third review

By a model that wrote none of the changes since a5ba353. It also wrote the fixes below, which the [fourth review](#fourth-review) checked.

### Claims that those changes touch

| Claim | Finding |
| --- | --- |
| P6: a membership survives a restart | **Broken** after a long outage without a mirror. The first start on a database of format 1 also counted as a disk loss. Both are [fixed](../failures/lost-leaves.md). |
| P4: a lost leave revives nobody | Holds in the scripted wipes and detected rollbacks. In a simulated rollback of a lone server it does not, and the checker reports P3, P4 and P6. |
| P1: 5 s on a link of 64 kbit/s | **Broken**; see [the window](#acknowledgements-that-arrive-together). |
| P2 and P3 through restarts, wipes and rollbacks | No finding. |
| P5 with slow devices, and in a call that empties | No finding. |
| A join that the generator never starts is incomplete | **Broken.** The final comparison could begin 1 s before the wait at the gate ended, and 2 of 3 joins were then counted nowhere. Fixed. A delayed join did count from its scheduled time. It also delays its call's later steps, which shows as schedule lag. |
| The SDK's timer and silence check | No finding, by reading. |
| A reconnection storm evicts nobody | By reading: the grace period ends 500 ms after the last resume, but an SDK's dials can be 3 s apart, so the last devices can still lose their memberships. Not changed: a longer wait delays readiness past 10 s whenever one device is gone. |

### Changes to the checker and the tests

| Change | Verdict |
| --- | --- |
| No P6 after a long outage without a mirror | Too wide. Now only after a wipe or a rollback. |
| A late receipt is dated by its event's sighting | Too wide: it excused a receipt that the server issued after the loss. Now no earlier than the receipt's connection. |
| A wiped server's allowance needs a complete copy | Kept. It must catch up before it answers. |
| A rollback between a request and its commit | Kept. The copy precedes both the receipt and the sighting. |
| A pause under 1 s only extends a gap | Kept. It excuses only a device that was silent for 15 s while its server was up. |
| A server that lost its room | Kept. No copy is reachable, and it ends with the server's next listing. |
| A lost join without a receipt | Kept. Nothing was acknowledged, and P5 still times the join. |
| A second-hand addition while a leave is recovered | Kept. It lies inside the allowance. |
| A restored backup needs a mirror | Kept. That is stricter. |
| Four tests of `keyroute` | Kept. They caught 5 of 5 mutations of the timeouts and of the pause in requests. |

One report was false. A server was down from 47 to 50 s, a device vanished at 55.3 s before it had reconnected, and
its lease fired at 57.6 s. The device kept its membership for as long as it ran. It is now protected until it stops; one
that has connected, is still dialling, or is only interrupted stays protected.

### Acknowledgements that arrive together

`faults-disks` broke P1 late in its capped phase in 3 of 4 runs, each after a stall of about 1.5 s. A simulation of two servers with such a
pause did so in 1 of 12 seeds. Both directions were full, and the return path released 5 s of acknowledgements at once. The
window took 31 KB in 1.1 s for the rate and opened to 59 KB, and events waited 6.9 s. It now divides by the time that
those bytes took to send, if that is longer.

| 38 simulated seeds each | Longest replication | Probes that queued for over 4 s |
| --- | --- | --- |
| Before | 3.9 s | 11 |
| After | 2.0 s | 0 |

The first guess was the window's floor of 32 KiB. In the trace it was 8 KiB. That the real runs had the same cause is inferred.

### Runs

These ran at the lowest priority beside benchmarks. In a starved run, servers or the generator stood still for seconds
outside any fault. Apart from the capped phase, those runs' violations were not each traced.

| Scenario | Real processes | Simulation |
| --- | --- | --- |
| `faults-restarts` | 1 passed; 1 starved and failed | 3 seeds passed |
| A lone server with long kills and a pause | 1 passed | |
| A call of 170 that empties after four faults | 1 passed; 1 starved and failed | 4 seeds passed |
| `faults-disks`, old window | 1 passed; 4 starved and failed | 2 seeds passed |
| `faults-disks`, new window | 3 passed, on the seeds that had broken P1; 6 starved and failed | 2 seeds passed |
| Random schedules from seed 510001, old window | | 300 of each kind passed |

## Fourth review

By a model that wrote none of the changes up to beb643e. It read the third review's fixes and two later ones, and made 15 mutations of them. Its own fixes, each with a
test that failed first, are the subject of the fifth.

| Change | Mutations caught | Finding |
| --- | --- | --- |
| Checker: a device that stops before it resumes | 2 of 2 | Kept: its keep-alive gap never ends, so P6 no longer applies. **The rule around it was too wide**: a device that was still dialling lost its protection 15 s after the start. It now keeps it. |
| Checker: no P6 after a long outage, only with a disk loss | 1 of 1 | Kept; see below. |
| Checker: no receipt before its connection | 1 of 2 | Correct. A join's receipt had no test. |
| Only evidence of a disk loss ends a membership | 2 of 2 | **Two P4 defects**, each in 10 of 10 simulated runs. A peer's evidence came too late if a mirror answered first, and a crash erased it. [Fixed](../failures/lost-leaves.md#wrong-guesses). |
| The mark in a database of format 1 | 1 of 1 | None. |
| The window and acknowledgements that arrive together | 1 of 2 | Correct. No test noticed a window of a quarter of the right size. |
| Joins that wait at the generator's gate | 0 of 2 | Correct. Either half of the fix passes the test alone, and it fails without both. |
| A keep-alive after a slow handshake | 0 of 1 | Correct, but untested, and missing in the TypeScript SDK. The server dates by the upgrade, not by the start of the handshake. |
| Confirmed keys after a long outage | 2 of 2 | Correct in both SDKs; the TypeScript test is new. I expected a gap of one renewal interval at its threshold. 180 simulated pauses, kills and isolations of 29 to 36.4 s showed none. |

Apart from the two at the gate, new tests catch the mutations that had survived.

The TypeScript SDK has the other recent changes of the Go SDK that a browser can have, except that it sends no acknowledgement together with a keep-alive. It had one more P6 defect. A dial into a
dead path hung for 6 s, and TCP retries last after 3 s, so a browser that could reach its server from 5 s on might dial only at 8 s. It now probes a hanging dial. With a
`WebSocket` class from the application there is no probe, and that gap remains.

The forced rejoin after a disk loss and a long outage [cannot be avoided](../failures/lost-leaves.md#what-no-design-can-do) without breaking P4. P6 names a restart and a pause, and only P1 a lost disk. Since a
wipe includes a restart, it is now listed as a known limit. The eviction of [the last devices of a storm](../failures/resume-storm.md#the-last-devices) is fixed.

Earlier rotations for a slow device were not built. Under churn they multiply the whole call's key traffic, and an overloaded server makes every device look slow.

### Runs

| Random schedules of each kind | Result |
| --- | --- |
| 300 from seed 730001 | Passed |
| 300 from 740001, with the stricter checker from here on | 740097 broke P5; [two causes](../failures/resume-storm.md#the-last-devices), both fixed |
| 500 from 750001 | 750481 broke P6: since 231dd14, a server noticed no stall after its first long one. Fixed |
| 700 from 760001 | The multi-disk schedule 760490 reports P1 and P3, in 20 of 20 runs, and as often at beb643e |

In 760490 a server and one of its mirrors are cut off and wiped, and the server is then no longer in a room. It appears to have entered that room during the cut, so that no copy
survived and the report is false. The [fifth review](#schedule-760490) traced it. `faults-restarts` passed once on real processes.

## Fifth review

By a model that wrote none of the changes from beb643e to abfd282. It left out room graphs, cryptography and the clock. Its own fixes, each with a test
that failed first, have had no review. Most mutations ran against the nearest tests, not the whole suite.

| Change | Mutations caught | Finding |
| --- | --- | --- |
| The grace period | 2 of 2 | **P6 defect**: it was extended only on an unready server; see below. **Memory leak**: each failed WebSocket upgrade, which needs no token, stayed in the tracker for good. |
| Snapshots that wait while resumes arrive | No test; 2 of 2 with the new one | **P3 and P5 defect**: after a fast restart, a snapshot waited 11.1 s. The bound is now 7 s. |
| A peer's evidence of a rollback | 2 of 2 | None. |
| Repeated keys after a peer's restart; stall detection | 2 of 2 | None. |
| Spacing of fsyncs and pushes; pushes from memory | 5 of 5 | None. |
| Comparisons with the renewals | 1 of 1 | None. The test of a dead server's last events passes without comparisons; a test of heads caught it. |
| Deferred key reports | 3 of 4 | Correct. No test noticed a large call's report waiting for a keep-alive. |
| The 180 ms rotation batch | 3 of 3 | None. |
| Checker: a device that keeps dialling | 1 of 1 | Stricter than the row that it replaced. |
| Checker: a frame recorded after a rejoin | 1 of 1 | **Looser**: no rule judged a frame of an earlier membership by its key index, however late. One sent after the rejoin now counts as withheld. |
| Checker: the cached settled set | 4 of 5 | Every write of its inputs is followed by an invalidation. The one after a receipt had no test. |
| Driver: shared frame goroutines | 0 of 1 | Correct. Nothing counted the frames, so a loop that served only its first call passed. |
| Test: a keep-alive after a slow handshake | 2 of 2 | As strict as before. |
| Test harness: `getView` waits for the commit | | The wait was the product's own constant, so it would have grown with it. It is now a fixed 4 ms. |

New tests catch the three mutations that had survived.

### A pause that ends within the lease

After a pause of 14 s no lease need be overdue, so the server was ready at once, and its grace period ended after exactly 6.5 s. Devices redial after 2.5 s without an
answer, so such a pause can cause the same storm as a restart. A device whose handshake began 5 s after a pause of 2 s or 14 s was evicted. The tests had
only a restart and a pause of 30 s. The period is now extended whether or not the server is ready, under the same bound. New joins do not count as resumes.

The cost: with an overdue lease and pending connections, a ready server's renewals wait until that bound instead of 6.5 s. That was not measured on real processes.

### Schedule 760490

Servers 0 and 3 are cut off from the others at 32.5 s. Server 3 enters the room at 33.9 s, with server 0 as its only reachable mirror and the only other server of the room.
Both are wiped at 62.2 s, before the heal. P1 holds "while one other copy survives", so the report was false: the checker excused the lost events, but
still counted server 3 as in the room. It now has [a rule for a lost entry](../../../docs/promises.md), and a test with five nearby cases that it must still report.

### Runs

With the fixes, 1,000 random schedules of each kind from seed 820001 passed. So did 40 simulated pauses of 1 to 20.5 s under churn, with devices that return 4.9 s later.

## Sixth review

By a model that wrote none of these changes. Its own fixes have had no review. Each mutation ran against the nearest tests, and nothing ran on real processes.

| Change | Mutations caught | Finding |
| --- | --- | --- |
| Withheld confirmations | | **P5 defect** under honest faults; see [timely-bans](../roster/timely-bans.md#retaining-instead-of-withholding). |
| The grace period of a ready server | 1 of 1 | **P5 defect**; see below. |
| Checker: a frame of an earlier membership | 1 of 1 | Only stricter. |
| Checker: a lost entry | 1 of 2 | It needs the existing excuse for each of the server's events, and reports one that survives. The surviving mutation was masked by that report, and now fails. Like that excuse, it cannot tell which of two mirrors held the copy in the first 10 s. |
| No keep-alives for a silent origin | 2 of 3 | Correct, for the home server too. No test covered two renewals within one tick; one now does. |
| `admission`, `governor` | 5 of 5 | None. |

### Keep-alives raised the bound of the grace period

Each membership's first keep-alive after a stall counted as a resume. On a busy server that added 10 ms for every device, so only the 5 s after the last
resume still bounded the period. With one overdue lease, one pending connection and one resume at 8 s, renewals had not returned after 9.2 s. After a
stall of 3 s, about 10 s more without them mute every sender. Only resumes now raise the bound.

A stall of 3 s and the bound of 9 s leave about 1 s of the key validity. A storm of real resumes still extends the period, as
[failures](../../../docs/promises.md#what-users-see-in-a-failure) states. P2 holds: a pause selects its 60 s limit, and no renewal is sent while a lease is overdue.

## Runs on commit 2449a04

| Run | Result |
| --- | --- |
| The auditing model's two new scenarios, of 4,800 and 59,600 devices (`faults-audit-small`, `faults-audit-large`) | No violation, one seed each |
| `faults`, three seeds | No violation |
| 2,000 random schedules from seed 120001 | All pass. Before, 121690 failed: the final comparison read as a user whose only copy of the join was wiped. It now prefers a mirrored user |
| 25 fuzz targets, 10 minutes each, on slightly earlier commits | No finding in a decoder. `FuzzWebSocket` hung at once because it ran no idle checks. `FuzzRestoreGraph` first ended in the fuzzer's own timeout, with no failing input, and passed with minimisation bounded |

A model that wrote neither test change read both, and found them as strict.

## Seventh review: overload

By a model that wrote none of the [overload work](../failures/overload.md#shedding-in-the-server). Its own fixes have had no review. It found no race or lost wake-up in the gates or the engine's queues.

| Finding | Fix |
| --- | --- |
| **P6.** A device that loses its connection before the snapshot repeats a plain `Join`. That was shed, with a hint that can outlast the membership's lease. | The gateway asks the engine before it sheds. Asking before the wait would add a hold of the mutex to every join. |
| **P6.** In both SDKs, a hint outlived a dial that was in progress. If that dial led to a membership, the next resume waited for up to a minute. | A new connection cancels the hint. |
| A hang-up waited for the hint of its shed join. The TypeScript SDK gives up after 20 s. | A hang-up cancels the hint. |

All three came from reading, and were reproduced on virtual time only.

### Claims on real processes

Three servers shared one core from 10 s on, at nice 19 on a busy machine. Each row is one run. About 2,700 devices were in running calls, unless stated.

| Claim | Scenario and seed | Result |
| --- | --- | --- |
| A ready server readmits its devices | 1,200 calls of 6 on average reconnect at once; 7101 | No violation |
| A restart keeps memberships | The largest server is killed for 2 s during about 3,000 joins; 7103, with the fixes | No violation |
| | The same during 12,500 joins in 6 s; 7101 | **930 wrongful leaves.** Ready after 19 s |
| A pause keeps memberships | A pause of 11 s, in which 30% of the server's devices lose their connection, during about 3,000 joins; 7102, with the fixes | No violation |
| | The same during 12,500 joins; 7101 | **402 wrongful leaves**, and one `ghost`, 5.9 s after its leave |
| | The same at 4758caf | The server evicted every device, and the run timed out |
| Running calls come first | 12,500 joins, while 30% of the members reconnect; 7104, with the fixes | Settled devices lost no frame, and replication took at most 2.1 s |
| A device that outwaits its lease rejoins | The same run | **446 took over 10 s** |

Two more runs were discarded, because the machine starved their generator. No run recorded how many joins were shed, so the 1 s and the hint are checked only by tests.

The failures are an open [limit](../../../README.md#known-issues). After the pause the server was ready within 2 s, so the accept gate applied for most of its grace period. I did not lift it there, because
the restarted server, which accepts freely, did worse.

### Tests

The changed tests of `admission`, of old keep-alives, of shared pushes and of late receipts are as strict as before, except that a gate now admits its first group by design. Of 23 mutations of
the reviewed code, 18 were caught. Four more now are: a gate's order, the halving of a partial group, the handshake's timeout, and the keep-alives' part of the backlog. No test fails without the probe's `Gosched`.

## Eighth review: the resume mark

By a model that wrote none of 6a1c0a1, 58501e7, b67454d, 117b0f0 and 86a7984. It found no race, leak, shutdown hang or busy loop in them. Its own fix has had no review.

| Check | Result |
| --- | --- |
| `TestConnectionAtAClosedGateTimesOut` | **Weaker than the test that it replaced.** It passed without any gate, because the HTTP server closes a silent connection after the same 10 s. It now sends a request. |
| That test, and new ones for the choice of a gate, shutdown and the TypeScript SDK's mark | 9 of 9 mutations caught |
| A real server with a limit of 100 connections, given 150 silent and 1,000 abandoned ones | About 1% of a core while full; 24 descriptors before and after; shutdown in 55 ms. Silent connections delay a health check until they time out. |
| Health checks over HTTP/1.1 and HTTP/2; the Chromium tests | Passed |
| 14 fuzz targets whose decoder or message changed since 4758caf, 10 minutes each on 1f57360 | No finding. They shared six busy cores: 9,500 (the mirror) to 2.3 million inputs each. |

From reading only: after a stall, a connection can be accepted before the engine has noticed the stall. Without the mark it then waits at the Unmarked gate, not at Grace.

### `faults-admission` on real processes

All at nice 19, beside benchmarks. The servers used under one core in all, so the scenario does not test overload.

| Code | Seed | Longest lag of the generator | Result |
| --- | --- | --- | --- |
| 1f57360 | 93301 | 0.9 s | No violation |
| | 93302 | 2.1 s | **One `wrongful_leave` (P6)** |
| | 93302, to reproduce it | 0.5 s | No violation |
| With the fix below | 93301, 93302 | 1.3 s, 1.4 s | No violation |

A rolled-back server started at 59.5 s. The device sent its last keep-alive at 60.7 s, about 0.2 s before the mirrors' replay ended, and was removed when the grace period ended, at 66.1 s.

One defect gives that result in an engine test. A device without a snapshot repeats a plain `Join`. The unready server refused and forgot it, and then recovered the membership with an overdue lease. Each session's last refused
join now counts as a keep-alive, as a parked resume does. **That the real run had this cause is inferred**: it kept no history of the device, and the seed also passed without the fix.

## Ninth review: turns, loads and the grace period

By a model that wrote none of the changes from 5e4fcea to c614c1d. Its own fixes, each with a test that failed first, were [reviewed afterwards](#the-review-of-those-fixes).
The README and the promises did not change in that range.

### Claims that changed

| Claim | Check | Finding |
| --- | --- | --- |
| An entrant joins after 6 s, and slow events give nobody access or a key | Engine tests | **Broken.** A resident approves only the first user. A second one joined although a waiting join rule or an unproved ban excluded it |
| A mirror replay leaves the rest of a graph waiting | Engine tests | **Broken** in the same way, also across a restart. The excluded device got the roster and was on it, so senders on that server owed it keys |
| Other servers prove a ban whose origin cannot | Engine test | **Broken** for an origin that is linked and does not answer, like one that left before this server entered. The search now covers every origin |
| A load leaves waiting events waiting | Reading | None. An attachment and the removal of its backlog row are in one batch |
| Losing a snapshot's chunks only slows a load | Reading, and the property test of every prefix | None. The last chunk and the deletion of the previous snapshot are in one batch |
| Two colluders can split a room | The argument | Correct, given the bound on a room's size. That bound is a matter of memory, and the present rule splits with fewer events than the argument needs |
| 7 s cover a path that returns after 5 s | 60 simulated restarts and pauses, with round trips of 600 and 980 ms | None. The simulation has no TLS |
| The keep-alive after a resume extends nothing | Reading, 1 mutation | None. A device that P6 protects is accepted within the 7 s, or finds a full accept queue, which extends them |
| Resume marks, dial schedules | Only as a part of the runs below | None. Priority under overload, the wildcard domain and the eviction of connections were not run |
| Room version 2, store format 3 | Only the existing tests | None |

An entrant and a restored server now wait for the *moderation events* of each server that has a moderator. Asking a resident about each
user was rejected: it needs a new message, and would not stop a removed server's backdated join. The price is that a ban on top of slow events delays entrants until those are attached.

### A crash loop hid an expiry

Schedule 1180173 broke **P5** in 6 of 7 runs. A server restarted seven times in 39 s without renewing, so the others expired its sender and their devices dropped its keys.
It confirmed that sender in between, so the sender saw no outage of 35 s and repeated nothing. Receivers asked after 3 s, which ended over 10 s after the start.
Both SDKs now ignore the confirmations of the first 10 s after a resume when they date the last renewal. The schedule then passed 10 of 10 runs.
Repeating keys after every outage of 10 s would also be enough, but would add to each ordinary restart.

### Schedule 732090

Server 4 is isolated from 66.6 s, fires a lease at about 77 s, and is rolled back to 71.6 s. The device resumes at 125 s, which breaks P3 and in some runs P4.
Server 1 had removed the member with `REMOVED_FROM_ROOM`, but nobody had banned it. A trace of all bans shows that server 1 had lost its own last user, and a server that leaves a room hides everyone with that reason.
Only server 4 ever stored the leave. With a kill at 71.6 s in place of the rollback, every disk and device has the same information. That schedule passes, and reports a
`wrongful_leave` of the same device if the server refuses the resume. No server can pass both, so this is the first known limit. The checker still reports it.

### Tests and the checker

The three tests whose limits moved by up to 0.5 s keep their margins or have smaller ones. They caught 8 of 9 mutations, and each caught at least one. A test of `arrival` catches the ninth.

| False report | Narrowed rule |
| --- | --- |
| Multi-disk schedule 1170135: a device was cut off for 37 s, but a pause of 0.9 s covered the instant 5 s after its server's restart | Such a pause counts as isolated if the server is unreachable before and after it |
| A device vanished before it resumed, and its server was killed again 78 s later | The later kill no longer restores its protection |

### Known limits

| Row of [failures](../../../README.md#known-issues) | Verdict |
| --- | --- |
| A leave lost without a trace | Inherent, as above |
| A disk loss after a long outage | Inherent: P4 and P6 contradict each other |
| A device that receives a key slowly | Inherent beyond 15 s, and a matter of its bandwidth below |
| Packet loss in a reconnection storm | Capacity |
| Handshakes that take over 9 s | Capacity |
| No valid resume mark in a flood of joins | Capacity, since it needs an overload. The cases of other systems than Linux and of 23 hours are choices, and avoidable |
| A late path with a long round trip | Inherent above about 600 ms. From 400 ms it is a trade-off against P3 and P5, and not shown to be inherent |
| A link under 64 kbit/s | Capacity |

### Runs

| Run | Result |
| --- | --- |
| 300 schedules of each kind from 1170001, on c614c1d | The false report of 1170135 |
| 300 of each from 1180001 | 1180173 broke P5 |
| 300 of each from 1190001 and 250 from 1200001, with all fixes | Passed |
| A new scenario of 6 servers and 700 devices with seven faults, on real processes, at nice 19 beside a peak benchmark | **378 violations.** One is the second false report. The other examples follow the last restart, and the generator's frames were up to 9 s late. They were not each traced |
| The same in the simulation | Passed |
| The same on real processes, with all fixes and frames at most 0.1 s late | Passed |

### The review of those fixes

Another model read them, and the [batches of peer messages](../failures/lock-convoys.md#peers). The two changes of the checker were read by a third.

| Finding | Outcome |
| --- | --- |
| P4: a tick between two mirror records put a ban's ancestors into the backlog. After another restart, the banned user got a roster | Fixed, with a test |
| A throttled peer's summary hid the error of an earlier message | Fixed, with a test |
| A peer could request 128 pages before any was charged to it | Fixed, without a test |
| In a crash loop with outages under 6 s, a key ring repeats no key | Left, on reasoning alone. A server confirms nothing early once its entries could expire, so it was then ready within 6 s, and the receivers' request after 3 s meets P5 |

The reviewer's scenario at peak load has 200,000 devices, with pauses, kills, cuts, a rollback and a wipe. It ran once at 02835ba, on one machine, and **failed with 4,616 violations**, none of P1, P2, P4 or P7.

- The examples of P3 and P5 follow the rollback of a server with 16,000 devices, which was ready after 10.5 s.
- One is of P6. Its device vanished 14 ms after it began to write its resume, and the server removed it when the grace period ended. Whether the resume arrived is not traced.

## Tenth review: the edge, the packet budget and nodes

By a model that wrote none of that code, and did not read the checker. Nobody has reviewed its fixes.

### Method

A recorder outside the repository ran real processes, each node in its own network namespace, with nftables for cuts and packet limits. A run had 600 to 2,500 devices
of the Go SDK in calls of 2 to about 400, with round trips of 60 to 300 ms, hang-ups, crashes, outages, bans and erasures. Every frame went to every
receiver, a third each after 20 ms, a random delay and 4.9 s. Servers and nodes were killed, terminated, paused, wiped, rolled back, isolated and cut one way.

Its 28 rules follow the text of P1 to P8 and of erasure, and each reported a falsified record. One was relaxed after a report: under a packet limit, a join counts from its last request, because an overloaded
server also delays a joiner's handshake, without a hint. Not checked: the fsync, `is_mirrored`, expiry by age, bandwidth caps, the TypeScript SDK, version 0.1, and the loss of a majority.

### Fixed

| Promise | Bug | Fix |
| --- | --- | --- |
| P3, P5, P6 | An edge answers keep-alives itself, and sent its devices away only if Raft was cut off. When it could open no connection to a new leader, 72 live devices lost their leases. | It sends them away after 2 s without a link to a ready leader, and fails `/readyz`: 0. |
| P5, P8 | That fix first waited 1 s, and a dead leader counts as ready for as long. A crash then disconnected the followers' devices, and 801 decryptions failed under a packet limit. | Its own timeout, which restarts in each term: 0. |
| P1 to P6 | The budget never fell below 1,000 packets a second. Under a limit of 600, 47% of the packets were lost, links stalled, and bans took over 20 s. | A floor of 200: 4% lost, and no violation. A small server whose own devices lose packets can now be throttled further. |

### Open

The last check ran 15 schedules at fbb2c0e, with 21,791 memberships and 147 million decryptions. Twelve passed. No run broke P1, P4 or P7. Thirteen other schedules had passed at fd31541.

| Promise | Schedule | Result | Cause, from the logs and the code |
| --- | --- | --- | --- |
| P2, P6, P8 | A leader pauses for 1 s, and two failovers follow within 15 s. | Silent devices stayed for up to 46 s. One was removed 12.4 s after its last keep-alive. | The pause begins a grace period, in which renewals are partial. The next leader finds no full renewal of the last 5 s, drops the keep-alive times, and begins another. |
| P3, P5, P8 | A node is lost while three share 2,500 packets a second for about 800 devices. | Its devices settled after up to 12 s, and once after 17 s, with a second fault. Two of seven schedules failed, and none of five with that limit on each node. | Resumes get 20% of the budget while keys wait. Putting them ahead of keys passed one of the two schedules, and was not kept. |
| P5 | The nodes can open no connection to each other, and the leader crashes. | One decryption failed, in one of four runs. | The device spent 4 s on the unlinked edge, and the key came 0.26 s late. |

A cut of 1 s between a follower and the leader closes most of that follower's connections, which costs that storm of resumes for nothing. The edge links again while the leader still holds its old
stream, and `hasNewerConnectionThan` appears to prefer the old sessions, whose keep-alives were dated by another echo. The first and third rows and this
were [fixed later](../failures/lease-handover.md).

## Eleventh review: leases across leaders, preloaded rooms and the poller

By a model that wrote none of that code. It covers the changes from a0c2e24 to 30260e6. Nobody has reviewed its change to the checker.

### Method

It used the tenth review's recorder, and made it stricter where it excused more than the text. Each of the 30 rules reported a falsified record.

- The loss of a device's node no longer excuses its absence from a server's roster, since P8 exempts it only from P5.
- A join counts from its last request only if it got an overload hint. A new rule requires a roster or a hint 10 s after the first dial.
- In 21 of the 39 runs, each banned user tried to join every few seconds until the end, through every failover. A new rule reports an admission.
- One new schedule has five nodes. Another restarts, pauses, wipes or rolls back all three nodes, and loses the leader 5 to 9 s later.

One excuse is still wider than P6: a device that is cut off for over 6 s may lose its lease. The generator draws no cut between 6 and 10 s.

### Runs

Each run lasted 110 to 170 s, with 600 to 2,500 devices, round trips of 60 to 300 ms and frames up to 4.9 s late. The machine has 32 shared cores. The recorder
never ran over 0.4 s late. "Late hints" counts the joins that broke the new rule of 10 s.

| Commit | Load average | Schedule and seed | Result |
| --- | --- | --- | --- |
| 948ee10 | 15 to 29 | servers 11001, nodes 11002, mixed 11003, overlap 11004, failovers 11006, hall 11007 | Passed |
| 948ee10 | 15 to 49 | overload-nodes 11005, tiny 11009, overload-crash 11010, ceiling 11011, overload-each 11012, overload 11013, failovers 11014 | Void: the machine's disk filled, and no record was written. Each is repeated below |
| 948ee10 | 29 to 36 | tight 11008 | Void, and repeated below: all three servers' disks were full at times. It had 160,834 violations, none of P4 or P7, and lost no acknowledged event |
| 948ee10, on tmpfs | 31 to 40 | overload 11013, handover 11015, 11017 and 11022, five 11016, failovers 11018, nodes 11020, overload-crash 11021 | Passed |
| The same | 31 to 40 | overload-nodes 11005 and 11019, tiny 11009 | **3, 4 and 1 late hints** |
| The same | 31 to 38 | hall 11023 | False reports of 21 banned users' joins, and of those unrecorded memberships. Their server was cut off from the ban, or in its allowance. The rule now requires connected servers |
| 30260e6 | 12 to 29 | overload-crash 11010 and 11042, ceiling 11011, overload-each 11012, failovers 11014, handover 11031 and 11043, overlap 11032 and 11044, servers 11033 and 11045, nodes 11034, mixed 11035, hall 11036, five 11039, overload 11046 | Passed |
| 30260e6 | 12 to 28 | tight 11008 and 11041, overload-nodes 11037, tiny 11038 | **22, 58, 4 and 2 late hints** |
| 30260e6 | 19 to 26 | overload-nodes 11040 | **9 late hints, 887 failed decryptions, 9 withheld frames and 6 stale rosters** |

The 21 runs at 30260e6 had 31,121 memberships, 197 million decryptions and 22,543 refused joins of banned users. None broke P1, P2, P4, P6 or P7.

### Findings

| Promise | Finding | Outcome |
| --- | --- | --- |
| P3 | After a detected disk loss that lost a hang-up, a long grace period listed that member in the API again for 4 s. Found by reading, and reproduced in a test of the core. | Fixed in 30260e6. Such a server omits its unresumed members instead |
| P5 | 95 of 25,759 joiners had neither a roster nor a hint after 10 s. It came by 12.6 s, except for one that hung up first. A dial can be admitted just before its 7 s end, and the handshake and the edge's own wait follow. | A known limit. A shorter wait in the listener was not tried |
| P3, P5, P8 | Three nodes shared 2,500 packets a second, and the leader was wiped. One of its devices settled after 15.5 s. Three receivers had 663 of the 887 failures, and the two that I traced had resumed twice. Fourteen failures followed two earlier faults. One of four such schedules failed. | The known limit, which said 12 s |
| None | `go test -race ./internal/edge` crashed inside the Go runtime, where `synctest` runs a due timer at once. Six runs with `-short` passed. | Left |

The race detector found nothing in `platform/tcp`, `gateway`, `keyroute`, `edgelink`, `core/preload`, `budget` and `event`. Reading found no defect in the poller, the signature cache, the
preloaded rooms, the relay's held bundles, the outboxes or the dating of replies.

One suspicion was not reproduced. A leader publishes no lease for a room that it is still loading. The next leader takes a missing lease for a new join, and so
could extend a silent device's stay. That needs two failovers within the load of one large room.

### The checker and the placement

| Commit | Verdict |
| --- | --- |
| 4138dfe, d9ffaac: a pair has 10 s from the loss of either device's node | Too lax: it also excused a pair that was overdue before that loss. Tightened, and 200 node and coincident schedules from seed 11120001 passed |
| 1efa416: any interruption of a joiner's peer excludes the pair | Follows P5's "attached". An interruption after the deadline also excludes it from the join, which leaves it to the rules for frames |
| d835706: a stalled device's keep-alives to a lost node are a gap | Wider than P8's "no membership", but P2 requires that removal. It is a known limit |
| 84724f6: a ban that may have lost every copy binds no later join | Follows P4, since no sender was connected to the banning server throughout |
| 807a01d: further final reads after an outage | Follows P3: they add about 1 s, for a change that may be under 10 s old |
| 327fa90: each server gets its Zipf share | Follows the scenario format. It lowers the largest server's load from 60,700 to 47,200 devices, so earlier figures of that layout are not comparable |

### Not checked

A shortage of CPU time, calls of over about 400 devices, servers of over 2,000, the fsync, bandwidth caps, delay between servers, the loss of a majority, expiry by age, the TypeScript SDK and version 0.1.
