# Waits on the path of a join

[A later entry](cold-join.md#rounds) shortens the rounds that carry a joiner's entry.

## Problem

The town hall's join p99 was 228 to 1,204 ms on separate machines, and `one-server`'s median 7 ms against a floor of 3. The waits were found by logging
the queueing time of each link message, and the lateness and length of each round of writes. Other work kept the machine at a load average of 25 to 60.

## The link's window

A link's window fell to 32 KiB whenever one round trip carried less than 24 KiB. A joiner's bundle for the largest server has 29 KB, and
shares the link with rotations. In a hall of 1,300 on 7 servers, 100 to 200 messages a second waited for an acknowledgement, for up to 52 ms.
The window of 256 KiB now stays for 2 s after such a burst, unless the link idles or shows delay.

The simulation shows the effect without CPU time. For `peak`'s town hall alone, with a device round trip of 2 ms, the join's median fell from 85 to 65 ms and its p99 from 137 to 125.

The price is that a cap which appears in those 2 s can find more in flight. **Opening the window from 16 KiB failed** `TestLeavePassesAKeyBacklog`,
whose call of 120 reaches that with no burst. The rule for replacing a congested link had a gap too, because it counted only what was still in flight after 3 s.

## The time between fsyncs

Fsyncs began [4 ms apart](server-speed.md#fewer-fsyncs-reads-and-writes-for-each-join). Without that spacing, `one-server`'s median fell from 6.9 to 5.4 ms, and the server
used 0.71 cores instead of 0.70, side by side. Only an overloaded server still spaces them.

## Rounds

One goroutine wrote a round of 483 devices in 10 to 20 ms, and a join waits for two rounds. Up to four now share it. The machine was too busy to time that.

## Routing under the room's mutex

On separate machines a rotation held the largest server's room for 1.5 CPU-seconds, mostly in cache misses. `BenchmarkRotation`, variants side by side, each including those above it:

| Variant | Million deliveries a CPU-second | Time in routing and delivery |
| --- | --- | --- |
| Before | 2.2; 2.2 | |
| A table of members in handle order, in place of a map of pointers (kept) | 2.3; 2.7 | `route`: 2.9 and 3.2 s became 2.5 and 2.6 |
| All recipients are looked up first, so that the misses overlap | 2.9 | `deliverBundle`: 3.6 s became 3.4. The misses moved to the append. |
| Key buffers grow fourfold | 2.5 | 4.1 s, with half as much garbage again |

## Not changed

- **Rounds by a server's own devices instead of the call's.** A join waits for the slowest of 25 servers, so it pays nearly a whole interval of 32 ms. Shorter rounds on small servers
  would lower the median, by calculation, but the p99 is the largest server's.
- **The rest of `one-server`.** Of its 5.4 ms, the generator's timer takes about 0.5, the two ends of the TLS handshake 1.7, the core's signatures and checks 0.5, and the exchange of keys 0.8.
  The rest is the fsync and the wake-ups of threads. None of it is a timer of the server.
- **`busy-hour-small`.** Server 0 sent 1.21 million packets: 382,000 deltas, 283,000 writes of keys, 143,000 answers to keep-alives, and up to 288,000 acknowledgements of TCP. Only longer rounds would save a fifth.
