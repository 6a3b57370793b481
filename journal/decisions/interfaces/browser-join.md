# Joining a large call from a browser

## Problem

On two cores, Chromium took 800 ms to decrypt 2,000 senders, although the last key had arrived after about 100 ms. WebCrypto
runs on the calling thread, so the page stalled for up to 70 ms at a time, and a sender whose frame was waiting queued for
600 ms behind the others. The targets were 400 ms, 1.5 s when throttled four times, no task over 16 ms, and 50 ms for a waiting frame.

All figures are from Chromium 156 on two cores of a shared 32-core Xeon. Its load average was between 8 and 150, and the same code
took 470 to 750 ms at different times, so only alternating runs compare.

## Libraries

Microseconds for each call, in the first and second 2,000:

| Operation | WebCrypto | noble 2.5 | libsodium 0.8, WebAssembly |
| --- | --- | --- | --- |
| X25519 | 114, 111, and 8 to import | 1,027, 973 | 192, 190 |
| HKDF | 23, 20 | 15, 12 for each half | 9, 6 for each HMAC |
| AES-GCM of 32 bytes | 12, 9, and 7 to import | 17, 7 | |
| SHA-256 | 9, 7 | 16, 6 | 4, 3 |

With noble for the pairwise HKDF and AES-GCM, the frame keys and the IDs, a join took 525, 602, 603 and 642 ms against 472, 498, 540 and
568 ms: a join is over before the compiler has paid off. libsodium would save about 100 ms of CPU time by calculation, for 680 KB and
`wasm-unsafe-eval` in every application's policy. It was not built. The SDK uses WebCrypto only.

## Steps

| Change | Join | Longest task, CPU time | Waiting frame |
| --- | --- | --- | --- |
| Before | 801, 811 | 63, 65 | 586, 561 |
| Stateless workers, and a queue of peers with urgent ones first | 693, 695 | 41, 43 | 23, 39 |
| Scratch buffers, agreements that start while the IDs are hashed, and a yield after the snapshot (not alternating) | 557, 519, 509 | 19, 13, 16 | 23, 21, 26 |

Workers return the raw pairwise keys, so any worker or the page can run any job. That makes a failed worker harmless, and costs an import for each
use. The private key stays non-extractable.

None of these moved the join beyond the noise: a worker for every core instead of one fewer (it delayed the roster by 50 ms), four batches in flight
instead of two, batches of 48 instead of 24, and one message channel for all yields.

I expected workers to halve the time on two cores. But the renderer uses 700 to 800 ms of CPU time even in its faster runs: about 240 for X25519, 100 for the rest of
the workers' jobs, 300 on the page's thread and 120 for background compilation and collection. The page's largest share is the frames: four WebCrypto
calls for each sender's first one. An application that decrypts a few dozen senders does not pay that, so frame keys are still derived on demand.
The longest tasks are decoding the snapshot, applying it and the first poll, each 12 to 19 ms of cold code.

A call of 50 gets no worker, and became about 10 ms slower on loopback, or 55 ms when throttled. The probable cause is that its agreements and its keys are now separate jobs.

The first full series, at a load average of 70 to 110, gave 609, 688 and 614 ms against 788, 758 and 741 ms for 2,000 senders.
The second, at 60 to 100, gave 752, 733 and 748 ms against 806, 812 and 859 ms. The third, at 51 to 61, gave 652, 681 and 652 ms against 830, 784 and 772 ms, and is in
[the manual](../../../docs/performance.md#joining-from-a-browser). No series had an idle machine.

## What remains

A profile of the page's thread, as the mean of three joins of 2,000 senders, has no dominant cost:

| Work | ms |
| --- | --- |
| Deriving frame keys | 74 |
| Decrypting the first frames | 67 |
| Garbage collection | 61 |
| Membership IDs | 47 |
| Messages to and from the worker | 36 |
| Applying the snapshot | 30 |
| Decoding server frames | 18 |

By the table of libraries, a sender's WebCrypto calls sum to about 280 µs, so 2,000 take 560 ms, or 280 ms on each of two cores. The snapshot and keys take
up to 100 ms to arrive. That leaves about 20 ms of the 400 ms target for everything else, so meeting it needs fewer WebCrypto calls for each sender.

| Variant, at a load average of 54 to 68 | Join | Waiting frame |
| --- | --- | --- |
| Two cores, one worker (kept) | 708, 711, 721, 697, 794 | 23 to 38 |
| Two cores, two workers, alternating with that | 674, 693, 723, 704, 724 | 41 to 61 |
| Four cores, three workers | 432, 432, 460 | 27 to 46 |

## Throttling

The DevTools throttle slows only the page's thread, which would flatter workers. Stopping the browser's process group for three quarters of
the time slowed the join 7 to 20 times instead of 4, with slices of 1 ms or 5 ms. The benchmark now uses the DevTools throttle and makes each worker spin
for three times its busy time.
