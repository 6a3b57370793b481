# The load generator's layout

## Problem

`peak.json` puts 200,000 TLS devices, 40 servers and two calls of 2,000 senders on one machine, with 20,000 open
files per process. Frames and key checks need every device of a call in one place, and the result is only worth
having if the generator is not what it measures.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Unit of sharding | Whole calls. A town hall has a process to itself, or is split as the last section describes. | By server, or by device: frames and 4 million key records for each rotation would cross processes. |
| Who plans | Every process derives the placement, and expands only its own calls from per-call random streams. | Shipping scripts from a coordinator needs a channel between machines, which a power cut breaks. |
| Fault timing | Proxies and workers compute faults from the schedule and the start time. | Commands at run time make the real instant differ from the one that the checker assumes. |
| Device faults | A `net.Conn` wrapper below TLS. | A proxy for devices doubles the sockets and the system calls. |
| Roster streams | `WatchRosters` with a list of rooms, added for this. | Unfiltered, each server would send every change to all 22 workers, and its CPU figure would measure that. |
| Keys of departed devices | A 48-byte record for each key, and in large calls only for devices that the plan later touches. | All keys of all devices: by arithmetic 2,000 × 2,000 × 15 rotations × 48 bytes, 2.9 GB for each hall. |
| Rollback copy | Hard links for tables, logs copied from the end, repeated if the file set changed. | SIGSTOP around the copy is a fault of its own. `CreateBackup` needs a running server and gives a cleaner state than a crash. |
| Faults from outside | Declared in a file. | Inferring them from broken streams would excuse a crash of the product, and a load machine cannot see a partition between two servers except by asking them. |

None of the rejected options was built; the reasons are arithmetic or counterexamples.

## Measurements

All on a 32-vCPU virtual machine that other work kept at a load average of 30 to 130, so the latencies say little.
The CPU shares are more stable.

- **Where a hall's worker spends its time** (`join-storm`, seconds 45 to 60, 11.4 cores): X25519 43%, HKDF 9%,
  system calls 6%, recording for the checker 7%. Its resident memory peaked at 6.4 GB.
- **Where a meeting join goes** (1,100 joins a second for 10 s): 53 CPU-seconds in the workers, 63 in the servers, 5 in
  the proxies. The TLS handshake is 22% of the workers and 14% of the servers. So `peak`'s ramp of 2,200 joins a second
  needs over 20 cores before any steady load, and it did not fit beside the other work. Dropping the post-quantum key
  exchange would save an estimated 7%, but real devices use it, so it stays.
- **A settled device** (about 950 devices, one worker on 4 cores, 12 s): about 180 µs of CPU a second, of which frames are
  28% (4.4 µs for each decryption) and the scheduler 26%. At this density nearly every event wakes a thread, so it is an
  upper bound for a full worker.
- **Tokens** were first signed at each join: 2.6% of the workers' CPU, inside the measured latency. They are now issued
  before time 0.
- **Huge pages** for the workers' heaps (`MADV_HUGEPAGE` on an 8 GB range that the heap then reuses). The guess was 10 to
  20%, because `mallocgc` had 14% of the profile and page faults are dear in a virtual machine. Two side-by-side runs with
  5,100 devices gave 118.0 against 115.8, and 117.2 against 112.3 CPU-seconds. Not kept for 2 to 4%. Heaps were small in
  that test, so it may be worth repeating at full size.

## Mistakes

- **Probing every frame** with every key of a departed device would have cost an estimated 6 cores at `peak`. The outcome
  depends only on the key index, so a failed attempt is not repeated.
- **A frame's time is an interval.** It was read before `Encrypt`, which is right for P4. On a starved machine `Encrypt`
  waited over a second for the SDK's lock, the key had moved on meanwhile, and `join-storm` reported 512 violations of P7
  that were none. P7 needs the time after the call.
- **`isolate` of several servers** first cut them from each other too. The checker assumed that they stay connected, and
  the simulation showed the mismatch as violations of P2.
- **Churn that selects once**, at its `at_s`, would cover a sixth of the town hall in `peak`, which is still filling
  then. A fraction now selects positions in the call, so later joiners and replacements churn too.

## Splitting one call over machines

A hall needs about 13 cores of SDK work and the machines have 8, so whole calls as the unit of sharding made the
generator the limit. On several machines a large call is now split into parts, with one checker.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where the checks run | One process, fed by records. Whole calls use the same records without the encoding. | A checker in each part: P4 and P7 compare a sender's keys with the leaves and joins of devices in other parts, so the rules would need a second, distributed form. |
| Order | By the greatest time in each stream so far, behind watermarks every 100 ms. | Sorting by a record's own time reorders one device's records, because a frame's time is read before `Encrypt`. |
| Merge | One goroutine. The checker reads no clock, so lag changes no verdict. | Sharding by sender needs a barrier at every join and leave, and the measurements below did not call for it. |
| Frames | Receivers and probes from the sender's part. | Forwarding delays a frame by a network hop, in which a late key could arrive and hide a violation. The price is that pairs across parts are checked by key index only. |
| Clock | The parts follow the checker: bounds from 25 round trips, the midpoint if they are narrow, slewed at 1 ms/s. | One estimate at the start: a drift of 50 ppm is 16 ms by the end of `million`. Steps during the run could put a key switch before an earlier frame. |

**Clock error and causality.** An effect in one process of a request in another, such as a roster addition after a join
request, has crossed the network twice, through a server. A part's error is at most one crossing, so two parts differ by at most
two. The order therefore holds if the servers are no nearer to the load hosts than these are to each other; otherwise the result
is a false violation, not a hidden one. A key and a frame under it have no such chain, so P5's check by index is uncertain within the error.

Measured on loopback, at a load average of about 50:

- `BenchmarkMergeRotation` (2,000 senders in 6 parts): 11 bytes and about 850 ns for each key receipt, 70% of it in the checker
  and mostly cache misses. At 450,000 receipts a second that is 0.4 cores.
- 600 senders in 4 parts, with churn, kicks and 300 hang-ups: 2.2 million key deliveries, 37 CPU-seconds in each part
  and 8 in the checker. Writing records was 2.4% of a part. The checker's lag peaked at 329 ms, and the clock bound at 0.1 ms.
- `faults-short` with its largest call in 3 parts passed. A server stopped for over 20 s without a declared fault gave 360
  violations of P5 in a call of 2 parts.
