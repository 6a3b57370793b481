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

## A second profile

The targets were 400 ms cold and 200 ms from a lobby. A trace in steps of 25 ms showed both cores about 90% busy, so only less CPU time helps. A cold join used 430 ms on the page's thread,
475 in the worker, and 180 in the background, of which 125 were the optimising compilers'. Microseconds for each call, in the middle of four pages on a busy Xeon:

| X25519 | HKDF, to bits or to a key | AES-GCM | An import | SHA-256 | The same with a new view for input and output | Cloning a 32-byte array | noble: HMAC; AES-GCM |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 111 | 16 | 13 | 7 to 9 | 8 | 12 | 7 | 16 to 22; 18 |

The steps ran against a scripted socket in the page with precomputed frames, which is not in the repository. It needs 3 s for a run where the real servers need minutes. Medians of five alternating runs, in ms:

| Variant | Cold | Lobby | Lobby with names | The own first bundle is sent | A waiting frame |
| --- | --- | --- | --- | --- | --- |
| Before | 601 | 433 | 358 | 601; 432; 324 | 46; 36; 32 |
| A channel keeps only the X25519 result, encryptions follow the first decryptions, and a batch shares buffers | 521 | 351 | 344 | 630; 462; 430 | 44; 40; 30 |
| Also batches of 48 jobs without an agreement, instead of 24 | 540 | 329 | 336 | 649; 425; 420 | 47; 50; 37 |
| Batches of 96 (kept) | 515 | 315 | 342 | 614; 395; 404 | 45; 54; 41 |

The three changes of the second row were not measured apart. Much of the gain is order: the joiner hears the others sooner, and its own key leaves no sooner in a cold join. From a lobby with names it leaves 80 ms
later, because that lobby no longer derives the pairwise keys, and the snapshot arrives at once on loopback.

Within the noise, and dropped: reading frame headers and building nonces without views, and four batches in flight. Deriving frame keys in the worker was not built: it adds an import and a clone for each
sender, and the second core has only about 30 ms to spare.

`npm run benchmark:join` against real servers, alternating, on two of 32 shared EPYC cores. The first run of the old code exceeded its 100 s, and the host delayed its other two and the first new one:

| | Cold | Lobby | Lobby with names |
| --- | --- | --- | --- |
| Before | 735, 777 | 570, 532 | 460, 427 |
| After | 586, 576, 462 | 463, 323, 377 | 475, 325, 327 |

**Both targets are missed.** By the first table, the calls that the protocol needs before a sender's first frame take 214 µs cold, 94 µs from a lobby and 86 µs with names. That is 214 and 94 ms on each of two
cores, and the compilers add about 60. In a lobby none of it but the IDs can start before the roster is applied, at 100 ms or more. So 200 ms needs cheaper calls than WebCrypto's or noble's, which means WebAssembly
and `wasm-unsafe-eval` in each application's policy. The rest of the cold join's gap is the SDK's own JavaScript, whose profile is flat.

## Throttling

The DevTools throttle slows only the page's thread, which would flatter workers. Stopping the browser's process group for three quarters of
the time slowed the join 7 to 20 times instead of 4, with slices of 1 ms or 5 ms. The benchmark now uses the DevTools throttle and makes each worker spin
for three times its busy time.
