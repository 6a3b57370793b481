# Making the SDK and the load generator cheap

## Problem

`peak.json` collapsed in its ramp at about 35,000 devices on a 32-vCPU virtual machine, with the workers taking over
half of the CPU. The budgets were 35 µs a second for a settled device, 2 ms for a meeting join, and 7 cores for a hall
of 2,000 senders at the end of its fill. Devices may share nothing, and no check may weaken. **None of the three budgets
was met.**

Other work kept the machine at a load average of 20 to 120 throughout, so variants ran side by side, once each. The
figures are inflated, and differences under 15% are noise.

## A settled device

One worker with 9,657 devices and 4 threads, measured for 14 s after a ramp of 40 s. Each row includes those above it.

| change | µs a second for each device | a ramp of 240 joins a second, in cores |
| --- | --- | --- |
| None | 247, with violations: it had not recovered from the ramp | 1.52 |
| Heap made resident before time 0, on huge pages, collected by memory limit | 124 | 1.19 |
| Frame rounds and keep-alives on 20 ms grids; the sleep's context reused | 103 | 1.15 |
| SDK: gobwas/ws without `net/http`, stacks grown in one step, `internal/kdf`, cipher cache by slot | 72 | 1.00 |
| The devices' clock read without a system call; pooled AEAD inputs | 64 (50 in a quieter run) | 1.17 |

The fourth row's parts were not timed separately. Before it, HMAC state was about 30% of all bytes allocated, and `bufio`
buffers were 14% of a worker's live heap. The cipher cache dropped a cipher after 3 to 6 idle seconds, so in a call of 50,
where a device gets a given sender's frame every 6 s, it derived it again for many frames. It now keeps 64 idle ones.

What remains, from a profile of the fourth row: frames 47% (six decryptions a second, nearly all cache misses), the Go
scheduler 20%, and the keep-alive's write, read and timers 30%.

A join still costs about 4 ms. Its floor here is about 1.6 ms of cryptography: 0.85 for TLS, 0.6 for the pairwise keys,
and the device's own key pairs. System calls are another 0.8 ms.

## The hall

`join-storm`'s worker used 555 CPU-seconds before and 347 after the rows above, in separate runs, and 7.6 cores in the
last 12 s of the fill without churn. X25519 is 56% of that. Under churn it needs more, and no run had the cores to show how many.

**A lock convoy.** Join latency had a p99 of seconds while the worker was far from using its threads. My guesses were
the garbage collector, false silences and resumes, and the Go scheduler's global queue. Counters showed no resume at all
when the stalls began, but single frames that took 2 to 20 s to handle. A block profile showed why: in 28 s, receivers
waited 4,750 s for the checker's per-sender locks. All receivers get the same keys in the same order, so one preempted
holder queues them all, and each hand-over then costs a pass through the scheduler. A receipt that finds the lock taken is now
left to the holder. The wait fell to 14 s, and in a hall of 1,200 under churn the join p99 from 3.2 to 1.6 s.

It does not help a worker that is out of CPU: with 6 threads and 46 joins a second, the hall recovered later than before
the change. There, late keys cause 50,000 to 70,000 key requests a second, which the key ring's rules prescribe.

Two smaller changes went in on the evidence of a profile, without a timing of their own: `pruneAt` saves reading keys that
cannot have expired (3% of the profile), and the ring's tables double (`growslice` was 6%).

## Overload

A slow handshake got a second dial after 3 s, and a new one every 3 s. Two overloaded runs of 9,657 devices ran out of
file descriptors that way. A call that has never connected has no lease to lose, so it now leaves its one dial alone for
15 s. A resume is unchanged, for P6.

Device sockets that are open when a worker exits are now reset, so that they leave no `TIME_WAIT` entry. That was not measured.

## What did not help, or was not built

| idea | outcome |
| --- | --- |
| One or two threads for a shared worker | Both collapsed in a ramp of 320 joins a second that four threads passed. |
| A 1 ms grid for the proxies | Not built: 60% of a proxy is `read` and `writev`, and only 12% the scheduler. |
| A longer silence timeout after a false alarm | Not built: P6 caps it at 4 s, against 2.5 s now. |
| GCM for sealed keys without allocation | Not built. `cipher.NewGCM` leaves 1.3 KB for each key, 60% of a hall's garbage and 9% of its CPU, but the only way around it is our own GHASH. |

## Mistakes

- An earlier trial of huge pages gained 2 to 4%, and was dropped. It did not touch the pages before the run, and its heaps were small.
- A starved worker reported one violation of P7 on a device that had rejoined. The likely cause, not reproduced, is that the
  checker looked up the device's membership after the decryption. The driver now skips a decryption that a rejoin overlaps.

## The heap of a broadcast

`broadcast` has 100 million roster entries, which the reservation did not count. One run each, on one machine, with the number of devices that
were in the call when the schedule had 9,830:

| Variant | Devices | The worker's largest cost |
| --- | --- | --- |
| 2.8 GB reserved | 7,745 | Page faults: 5.1 of 11.6 cores |
| 640 bytes for each roster entry, collected by memory limit | 8,714 | Near its limit, the runtime returns pages inside each allocation: system calls were 5.7 of 13.5 cores |
| The same, with `GOGC` set from the live heap (kept) | 9,333 | Applying roster changes |

## Fewer cold cache lines

In a profile of `peak` the workers used 15.4 cores, 5.0 of them for frames, and most of that was loads of cold memory. The goal was a third less.
**The result is a fifth to a quarter less for settled meetings, and a tenth less for a filling hall.**

The scenario had 6,194 devices in 900 meetings under churn, in one worker. The variants of a column ran at the same time on three cores, at a load
average of 30 to 60. Figures are the worker's cores over 20 s. Each row includes those above it.

| Change | Run 1 | Run 2 | Run 3 | Run 4 |
| --- | --- | --- | --- | --- |
| None | 0.32 | 0.29 | | 0.32 |
| Call, connector, membership, ring and generations in one allocation; `slotIndex` for three Go maps; a cached cipher has all that a frame needs | | 0.26 | | |
| Checker: a cached list of settled members, one array of holders, and a call's records next to each other | | 0.24 | 0.35 | |
| Up to 32 small calls share a goroutine and a timer for their frames | | | 0.24 | |
| Confirmations and keys are decoded in place | 0.26 | | 0.27 | |
| Cheaper ratchet steps, members decoded in place, keep-alives encoded directly | | | | 0.24 |

Run 3 separates nothing: two of its variants had not finished their ramps 4 s before the window. Both variants of run 4 stalled in the final comparison, after the measured window, and
reported silent members. Two more runs were starved by other work, and every variant failed. A hall filling to 500 senders took 0.65 cores before and 0.59 after.

The parts, from profiles of those runs and from microbenchmarks:

| Part | Before | After |
| --- | --- | --- |
| Frames, with their checks (the first three changes; run 1) | 0.139 cores | 0.091 |
| Decoding (confirmations and keys; run 1) | 0.008 cores | 0.003 |
| The writer (mostly direct encoding; run 4) | 0.041 cores | 0.032 |
| Decoding 2,000 members (`BenchmarkDecodeMembers`) | 712 µs, 449 KB | 344 µs, 49 KB |
| A ratchet step, with the zero salt hashed once (`BenchmarkRatchetStep`, three runs each) | 768 to 1,220 ns | 584 to 626 ns |

A receiver that follows a sender step by step now ratchets once for each step and not twice. That was not timed.

I expected pages to matter most. A second cache line of the same AES-GCM object cost about as much as the first, some 160 ns, so moving state onto one page gained less than
not reading it. What remains is mostly outside our code: X25519, which is half of a filling hall, TLS handshakes, socket calls, and the standard library's cipher objects.

| Not built | Reason |
| --- | --- |
| Prefetching cipher objects | It needs `unsafe` reads of the standard library's types, for an estimated 3%. |
| Giving the checker a frame's key receipts as one batch | It needs another public hook, for an estimated 0.15 cores in a hall. |
| Less garbage for each sealed key | `cipher.NewGCM` cannot reuse an object. |

One starved run of the old code reported `P7.earlier_key_shared` once. The checker charged a frame to the device's current membership, so a frame recorded after a rejoin
counted as a use of the new membership's first key. A test reproduces that report, and the checker now goes by the frame's sender. That this caused the run's report is an inference.

## Reading ahead in a rotation

A hall's worker spends 4 µs on each received key, nearly all of it on cache misses. Reading the ciphers and held keys of 32 members ahead, in short loops, took the worker of 1,500 rotating
senders from 1.82 to 1.70 cores, in one run side by side. That is about 0.2 of the 25 cores of `peak`, and was not kept.

## Frames with several deltas

In `broadcast` a frame has up to 20 deltas, and only the first was decoded in place. One run each, beside other work, from profiles at 50 s:

| Change | Before | After |
| --- | --- | --- |
| Every delta is decoded in place | Reading frames: 1.88 cores | 1.24 |
| Members' profiles are stored in pages of 8 handles | Storing them: 0.78 cores | 0.39 |
| The join gate admits up to 8 devices in a large call too, now that its group follows the backlog | Median lag 909 ms, with 6 cores idle | 69 ms |

Together they took the join p99 from 6.5 to 2.5 s. The last row's figure includes the other two changes.
