# 18,000 devices return at once

## Problem

The waits below were replaced by [partial renewals](partial-renewals.md).

`peak-faults` kills the busiest server for 3 s, pauses one of 8,500 devices for 45 s, and cuts one of 15,000 off for 90 s.
Each ends with all of a server's devices needing a snapshot or keys in the same few seconds. A sender is muted 14 s after its last
confirmation, and a restarted server must be ready within 10 s. **`peak-faults` does not pass.**

## What was built

| Finding | Change |
| --- | --- |
| One missing device kept the server unready for the whole grace period, which muted all the others. | After a short outage, proven by a peer's copy of the last renewal, returning devices are served at once. |
| 18,000 snapshots at once overflowed the network queue, and the links shared it. | Resumes are paced. |
| Each resume made its whole call exchange keys again. | A call's local devices wait up to 1.5 s for each other and resume together. |
| The storm outlasted the 6.5 s of grace. | Each resume extends it, up to 9 s. A longer one would break P2 and P3. |
| After the pause **all** 8,457 leases fired. The SDK had sent a keep-alive each second while silent; the server took the 380,000 in turn, and reached the recent ones too late. | Keep-alives too old to extend a lease skip the mutex, and silence no longer shortens the interval. |
| After the pause the accept queue held 32,000 dials that their devices had given up, and each got a key exchange. | A connection that its client has closed is dropped at accept. |

## Runs

On one machine over loopback, `busy-server` (a crash of 3 s and a cut of 90 s, 14,800 devices on the server) passes with no
frame withheld, and so does `busy-pause`. `peak-faults` needs 46 machines, whose network is a tunnel in user space. A machine
forwards about 50,000 packets a second there, and drops the rest. The busiest one dropped 210,000 to 770,000 in a run.

| Seed | Variant | Violations | What happened |
| --- | --- | --- | --- |
| 601 | Accept queue of 4,096 | 11.6 million | The crash became a collapse of 100 s: 96,000 listen overflows, 406,000 TCP timeouts, links reset as silent. |
| 602 | Accept queue of 32,768 | 1.7 million | The crash evicted nobody. The pause evicted everyone, and the heal overloaded its machine. |
| 602 | The same, and 5 s instead of 3 and 2.5 s before a second dial | 3.0 million | No better; not kept. |
| 801 | Accept queue of 32,768, and the keep-alive changes | 11.6 million | The crash evicted about 2,400 devices and collapsed for 150 s. The pause left 1,132 in the call. |
| 904 | All changes above (21ef388) | 154,000 | Nobody was evicted. The examples all date from 10 to 14 s after the restart, when keys and roster streams were still catching up. |

P4 and P7 had no violation in any run: the failure costs availability and never confidentiality.

## What is not solved

A resume is about 20 packets, so 18,000 need 7 s of that network at best. It is too small for the target, but the collapse is
ours. Once packets are lost, connections fall silent, devices dial second ones, leases fire, evicted devices rejoin, and each
of those adds packets. The crash can go either way, as seeds 602 and 801 show, so one better run does not prove the collapse gone.

Not tried: a resume that sends the difference from the device's last roster; pacing by a
call's size, since a town hall's snapshot is 200 KB; and a silence timeout that grows, which P6's 5 s forbid as they stand.

I first blamed the server's CPU, which was at 2.2 of 8 cores, and then its limit of open files.

## The crash alone, on one machine

The scenario is `third-peak` without its halls, and with only the crash: 66,000 devices, 17,800 of them on the killed server. By now senders
[repeat only unconfirmed keys](../keys/key-repair.md). Each row adds to the one above, and ran once, beside other work.

| Variant | Ready after | Wrongful removals |
| --- | --- | --- |
| 4 threads, 64 handshakes for each pass of the [gate](overload.md) | 9.6 s | 6,936 |
| 8 threads, and each resume adds 1 ms to the bound of the grace period | 10.5 s | 2 |
| 256 handshakes for each pass | 9.9 s | 0 |
| Connections are accepted while the store loads, and `GOGC` is 100 for the first 10 s; another seed | 7.5 s | 1, of a device that vanished while it waited |

- I had written that a grace period beyond 9 s would break P2. It does not: the server issues no renewal meanwhile, so its entries expire elsewhere by
  themselves. It breaks only P3's 10 s, and evicting 7,000 devices in order to be ready on time was the worse failure.
- The last change came from sampling the accept queue. It overflowed from 0.1 s to 6 s, because nothing was accepted in the first second. A device
  whose last handshake packet overflows believes that it is connected, and waits 3 s before it dials again.
- A resume costs the server about 2.7 ms here: 0.85 for TLS, 0.5 for garbage collection, 0.45 for the scheduler, and the rest for its messages.

`third-peak-faults` adds the two halls, whose devices then fill the machine. It failed with 364,000 violations and 8,141 wrongful removals before
these changes, and with 488,000 and 54 after them; the server was ready after 11.9 s, and the generator was up to 5 s late.

## The last devices

The grace period ended 500 ms after the last resume, so a device whose dial the server itself had delayed or dropped was evicted. After a pause nothing extended
the period. Its bound grew by 1 ms for each resume, which evicts in any long storm of under 1,000 resumes a second. In the simulation, one device with a round trip of 480 ms
that could reach its server from 5 s on lost its membership, after a restart and after a pause.

Every extension has a price: while one device is gone for good, the server is unready for the whole period. Only the last option was built; the others were rejected on arithmetic.

| Option | Verdict |
| --- | --- |
| 3.5 s after each resume, the spacing of an SDK's dials | A storm that ends at 7 s would be ready at 10.5 s (P3). |
| Wait while any connection has not joined | New joiners never stop arriving. |
| Wait for every connection that was accepted in time | One device that vanishes in its handshake holds the server for the 10 s of the handshake timeout. |
| Be ready, and go on waiting | A renewal would cover the missing devices: 20 s of lease, the outage, the wait and 35 s of TTL exceed P2's 60 s. It needs renewals that exclude entries. |
| **Wait for those, but only 1.5 s for each input of theirs** | Chosen; see [the rules](../../../internal/core/README.md#the-grace-period). |

With one device gone, the simulated server is ready within 6.7 s under health checks on new connections, and within 9.2 s under a flood of incomplete requests. In the engine's
test, 2,000 devices resume over 12 s, the last one 3 s after the others, and none is evicted.

My first version gave time for a redial only after a connection of 500 ms or more. That missed a browser whose probe is answered just before the deadline, and whose WebSocket
arrives two round trips later. It also waited for a connection that only repeats a hang-up, which sends no `Join`.

That held the server of random schedule 740097 until 9 s, and exposed an older P5 defect. In a short outage, devices send keys before their server renews. A peer that has restarted too
shows none of them, and drops their keys after 2 s; its devices ask only 3 s after they see the sender. When the server becomes ready, its senders now repeat their unconfirmed keys for each
peer that returned no renewal. That fix alone took the schedule from 60 failures in 60 runs to none in 20.

One run on real processes restarted a server of one thread with 6,000 devices. It was ready after 6.1 s, without a violation, so the extension was not needed. The run of the
old version was starved from its start, and is no comparison. A storm that outlasts 6.5 s has not been measured on real processes with this rule.

## A late path with a long round trip

A server accepts a connection 1.5 round trips after its SYN, and has the `Join` after 3.5. With a path from 5 s on and a round trip of 1 s, a deadline of 6.5 s leaves no time between
dials, so no schedule meets it. The SDKs were also worse than they had to be:

| Defect | Change |
| --- | --- |
| The Go SDK replaced a dial after 0.5 to 1 s, so one with a longer round trip never connected. | Each dial gets 1 s. They start 0.5 s apart while the host does not answer, and the first to connect cancels the others. |
| The reset of its silent connection added the first dial's jitter to a later one. I found that only in the sweep below. | No jitter while dials are in progress. |
| The TypeScript SDK aborted each probe after 0.9 s, which is under three round trips from 300 ms on. With a custom `WebSocket` class it had no probes. | Dials overlap, 0.9 s apart, and each gets 6 s. |

In the simulation, a Go device was cut off from its server's crash until 5 s after the start, with outages of 0 and 3 s and 40 phases of its keep-alives. The in-memory network
accepts after one round trip and has no TLS, so I added the missing 1.5 for these runs.

| Memberships lost of 80, at a round trip of | 300 ms | 480 ms | 650 ms | 800 ms | 990 ms |
| --- | --- | --- | --- | --- | --- |
| Before | 0 | 1 | 37 | 54 | 78 |
| After | 0 | 0 | 2 | 41 | 71 |
| After, with a deadline of 7 s (kept) | 0 | 0 | 0 | 0 | 0 |

The 2 had no outage. A device can then still be waiting for the answer to a keep-alive when its path returns.

Not built: dials 250 ms apart. They would reach 830 ms, but 18,000 devices would send 72,000 SYNs a second, more than the network above forwards. A browser needs 6.5 round trips
for its `Join`, because a probe precedes its WebSocket.

## The gate was the bottleneck

Logging the count of resumes in each tick showed a steady 2,700 a second, with the server on 3 of its 8 threads and the machine partly idle. I had blamed the cost of a resume.
The gate passed its turn from one caller to the next, so each admission needed a pass through the scheduler. It now admits a group at once.
The scenario is the crash above with two halls, of 2,000 and 1,000 senders, beside other work.

| Variant | All resumed after | Ready after | Frames withheld | Violations |
| --- | --- | --- | --- | --- |
| Before, two runs | 11.1 and 9.5 s | 11.9 and about 11.7 s | 846 and 1,868 | 732,229 and 233,910 |
| The new gate; busy threads stay; an incomplete call waits while resumes keep arriving | 3.4 s | 6.5 s | 0 | 0 |

The three changes were not timed separately.

## Polling for a silent server

From 5.5 to 14 s after a server's last confirmation, every sender that shared a call with it sent a keep-alive each second. For the largest server that is about
45,000 devices, by calculation, which doubled the federation's keep-alives just when the rotations began. A server now pushes the next confirmation of any origin that it has reported
as over 3 s old, and devices no longer ask. In the key ring's test, two senders send at most 2 extra keep-alives. It was not timed by itself.

Not built: renewals for the rooms whose devices have all resumed, before the grace period ends. They would spare most calls their rotation after a short crash, but only if
the resumes finish within 3 s, and they would change what a renewal promises.

## Keys that overtake their entry after a heal

One run lacked keys 10.4 s after the heal, from senders that had joined during the cut. My reading, not confirmed by a trace: the keys arrived before the entries, were dropped after
2 s, and were requested only after a timeout of up to 7 s. A key is now held for 10 s.

## Ready 4 s too late

In three runs of `peak-faults`, the crashed and the wiped server were each ready after 10.1 to 10.3 s, although one has half as many devices again as the other. I took that for a lack of CPU, and suspected the admission gates.
A profile by the second showed the handshakes over after 6 s, and the server mostly idle from 10 s until it was ready at 16 s. Each device's first keep-alive extended the grace period,
and it follows the resume by 4 s. That rule was meant for a stall, after which devices keep their connections. No earlier test had both late resumes and a device that was gone.

One run each, on a shared host whose speed varied by about a quarter. Each row adds to the one above.

| `peak-faults` | Crashed server ready after | Wiped server ready after | Violations |
| --- | --- | --- | --- |
| Before, beside 5 cores of other work | 16.3 s | 9.8 s | 1,406,353 |
| A keep-alive after a resume extends nothing | 18.2 s: a starved worker resumed its devices until 14.7 s | 7.6 s | 2,126,567 |
| The other work under `SCHED_IDLE` | 6.5 s | 7.5 s | 41,728; no example dates from the crash |

Two runs with the generator at [nice 6](overload.md#a-starved-worker) had 8.0 million violations, while the host took up to 30% of the CPU time, and 1.1 million.

With a deadline of 7 s and 6,000 snapshots a second, a wiped server of 18,000 devices would send its last snapshot at 10 s, whatever its CPU. The limit is now 12,000 a second. It has not run on the
network that needed the pacing. The next runs have 69,000 devices, 17,800 of them on the failing server.

| Fault and variant | Host's share of the CPU time | Last snapshot after | Frames withheld, allowance included | Violations |
| --- | --- | --- | --- | --- |
| Crash | 10% | 8.9 s | 1,899 | 0 |
| Crash, with that limit and [no nested lock](lock-convoys.md#a-nested-lock-in-a-restart) | 1% | 4.8 s | 0 | 0 |
| Wipe, the same | 0% | 9.2 s | 5,352 | 0 |

In the wipe, the first chunk of the log arrived after 1.2 s, its replay ended at 5.3 s, and the peers' entries were verified by 6.9 s. The replay is serial, at about 90 µs a record with no dominant part.

| Not built | Reason |
| --- | --- |
| Handshakes yield to the replay | The first chunk took 1.6 s instead of 0.45, so it would gain about 1 s, and only with spare cores. |
| The catch-up waits beyond 2 s while peers make progress | It would spare devices a snapshot that lacks members. A server that needs it is already too late for P3. |
