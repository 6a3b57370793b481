# A reserve of CPU time

## Problem

A server on a quarter of the CPU time that it needs admitted joins until it was full, and then lost frames and memberships; [packet-budget](packet-budget.md) has those runs.
A backlog shows the shortage only when nothing is left, and the budget hid it further by merging writes, so joins went on until keep-alives alone filled the CPU.

## Decision

Joins and unmarked handshakes are paid from a token bucket of CPU time, which earns 70% of the capacity and is charged the process's whole usage. The capacity is read, from `GOMAXPROCS`
and the control group. Learning it would mean probing with joins, and a probe that succeeds too well cannot be undone.

Joiners wait before TLS, where they are cheapest. Handshakes stop a little before joins do, and a join that is shed anyway loses its connection. After 7 s a waiting connection gets a
TLS alert, which tells the device of the overload for one write. A handshake for each arrival would have cost half of the quota.

## Options

Server 0 ran with 2 threads under a quota with a period of 20 ms, on a machine whose load average was 30 to 100. `busy-hour-small` needs 0.30 cores. One run each, all with seed 502.
Under a quota that stays, every run has incomplete joins. Devices are server 0's at 150 s, near the end of the churn.

| Scenario; quota | Variant | Devices | Frames lost between settled members | Slowest replication |
| --- | --- | --- | --- | --- |
| `busy-hour-small`; 0.08 | The backlog alone | about 1,400 | 37 | 1.7 s |
| | All usage counts | 95 | 0 | 0.8 s |
| | Usage above 50% counts only while input waits 20 ms, and the budget polls every 20 ms | 730 | 0 | 1.0 s |
| Half of `busy-hour`; 0.18 | All usage counts, with that polling | 525 at 100 s | 0 | 0.8 s |
| | The same with the condition of 20 ms | 2,500 | 0 | 1.2 s |

The condition is kept, at 10 ms. With the quota lifted at 90 s, the backlog alone (0.14 cores) failed for 33 joiners that hung up untold, and the reserve (0.08 cores) passed.

`busy-hour` itself, with the final code on one machine and one seed each:

| Quota | Most devices | Wrongful leaves; frames lost | Slowest replication | Violations |
| --- | --- | --- | --- | --- |
| 0.36 cores | 8,028 | 0; 0 | 0.5 s | 9,972 joins incomplete |
| 0.75 cores | 17,430 | 0; 0 | 0.3 s | 613 joins incomplete |
| 0.36 cores until 105 s (a slightly earlier build) | 17,496 | 0; 0 | 0.6 s | 2 keys missing 10 s after a join, not traced |

In the last run, new joins took about 100 ms again 18 s after the lift, when the queue was empty. Joiners that had backed off kept arriving for 60 s.

## Wrong guesses

- **Usage is proportional to load.** With 104 devices the server used 0.07 cores, and with 1,350 it used 0.08. A process that keeps up pays a wake-up for each message, and one that is behind does not.
  A threshold on usage alone therefore threw away nine tenths of the capacity.
- **A queue of handshakes is free.** The budget polled it 500 times a second, and each waiting joiner's accept, notice and close cost 150 to 250 µs every 18 s. Together that was most of the quota.
- **Closing a shed join's connection is the cure.** A new handshake costs as much as 40 s of its keep-alives and retries. Closing only bounds the connected joiners.

## Other processes on the same cores

**Found by** a model developer, on real processes with default settings. Server 0 shared one core with a busy loop, and got a tenth of it. It shed joins, and with the churn of `busy-hour-small` lost no frame between settled members.
But it admitted a few more whenever its backlog was gone, until it had 2,500 devices and could make 1,100 writes a second. Heavier churn then made keys late (P5).

**Fix.** A shortage of CPU time at a rate below one packet a second for each device is a deficit. Once deficits have recurred for 10 s, each stops joins for 8 s (`budget/deficit.go`). So one restart or failover stops none.

| Build, with a mean stay of 60 s from 120 s on | Frames lost between settled members | Slowest replication |
| --- | --- | --- |
| Before, two runs | 45,167 and 38,135 | 2.4 and 2.1 s |
| After, two runs | 0 and 0 | 1.2 and 1.5 s |

When the loop ended at 60 s, every joiner was in by 100 s, and the run had no violation. The machine was shared, and no run had a server of more than 3,500 devices.

**Cost.** Joins wait for up to 8 s after such an overload has ended. Two failovers within 30 s that each exhaust the CPU count as such an overload. A server of up to 200 devices is exempt.

**Test.** `TestJoinsWaitBetweenRecurringShortagesOfCPUTime`.

## Short stalls of an idle server

**Found by** a model tester, as a regression of that fix. A server with 300 quiet devices used 3% of a core, and lost the core for 1 s in every 4 s. Joins waited for up to 41 s.

**Cause.** A quiet server always sends less than one packet a second for each device, so every stall was a deficit.

**Fix.** Deficits stop no join while 30% of the capacity, on average over 10 s, is unused in measurements without a delay. The slowest join now takes 1.2 s.
A server that got 12% of a core beside a busy loop had no such idle time, so the fix changes nothing for it.

**Test.** `TestRecurringStallsBlockJoinsOnlyWithoutIdleTime`.

## What remains

The reserve follows the present load. After the churn ended, the server of 0.18 cores went on to 4,300 quiet devices, which it could neither rotate nor restart in time.
A server that fills slowly has no deficit until its calls become busy. Its usage does not predict that cost, as the first wrong guess shows, and no admission foresees a capacity that falls later. The test is `test/known-issues/quiet-calls-exceed-the-cpu`.

Holding a joiner's one connection for minutes would remove the accepts and the SDK's backoff. A browser cannot tell that from a dead path, so it was not built.
