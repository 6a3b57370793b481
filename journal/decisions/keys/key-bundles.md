# Key bundles against one message per recipient

**Problem.** A full rotation of 2,000 senders is 4 million ciphertexts, about every 10 s under churn.
The target is 1,000,000 deliveries per server CPU-second.

`BenchmarkRotation` runs 25 routers in one process on 4 threads and divides by its CPU time. It includes
decoding client frames, both ends of the peer encoding, garbage collection and checking every key, and
excludes TLS, WebSocket framing and system calls. The machine was shared (load average 10 to 58).

| Design, without delivery reports | Deliveries per CPU-second | Uplink bytes per key | Peer bytes per key |
| --- | --- | --- | --- |
| One bundle for each rotation | 1.14 to 1.25 million | 51 | 55 |
| One message for each recipient | 0.16 to 0.17 million | 69 | 167 |

Bundles win seven times on CPU and three times on peer traffic, although the single messages shared one
client frame and were coalesced between servers. A bundle with one recipient is that other design, so
both remain in the benchmark, and joins use it: a join into this call costs the 25 routers 18 to 26 ms of CPU in all.

On separate machines, `leave-storm` (seed 7, one run each) took 2.99 server cores with bundles and 3.42 with single
messages (commit 3ae3bd2), and 2.82 against 3.17 in the devices. Its one rotation of 500 senders is a small part of the run's cost.

## Reaching the target

We guessed about 100 ns for each of the two map lookups and the queuing, so several million a second.
The first version reached 0.7 million. The profile showed cache misses, not instructions: the pointer to
each recipient's member, and the two mutexes, which wait for the preceding store into a cold buffer.

| Change, with reports | Before | After |
| --- | --- | --- |
| Store what splitting needs in the handle map by value | 0.68, 0.70, 0.71 | 0.78, 0.82, 0.83 |
| Regroup 50 ms of rotations by recipient, with one queuing and one pending report for each batch | 0.75, 0.75, 0.87 | 0.99, 1.05, 1.07 |

The figures are millions, from alternating runs. With the second change the benchmark's devices also read
after every 25 senders instead of 50, to match one batch. The final 1.13 to 1.19 million came from the
benchmark polling every 10 ms instead of every 1 ms, which is no gain in the router. Checking the keys is
about 14% of what is left, and garbage collection 11%.

The batch spends half of a rotation's delay, so it adds no latency. A bundle that would overtake its sender's
key in the batch flushes it first.

A joiner's own first bundle is as large as a rotation but lies on the join's path, so bundles in a
sender's first 2 s never take the longer delay.

## Peer messages

A fixed tick would add its delay to every small call. The router instead flushes at once and then waits
2 ms, so an idle server adds nothing, and the 1,920 remote bundles of one join travel in about 100 payloads.
