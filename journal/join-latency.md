# Waits on the path of a join

## Problem

The town hall's join p99 was 228 to 1,204 ms on separate machines, and `one-server`'s median 7 ms against a floor of 3. The waits were found by logging
the queueing time of each link message, and the lateness and length of each round of writes. Other work kept the machine at a load average of 25 to 60.

## The link's window

A link's window fell to 32 KiB whenever one round trip carried less than 24 KiB. A joiner's bundle for the largest server has 29 KB, and
shares the link with rotations. In a hall of 1,300 on 7 servers, 100 to 200 messages a second waited for an acknowledgement, for up to 52 ms.
The window of 256 KiB now stays for 2 s after such a burst, unless the link idles or shows delay.

The price is that a cap which appears in those 2 s can find more in flight. **Opening the window from 16 KiB failed** `TestLeavePassesAKeyBacklog`,
whose call of 120 reaches that with no burst. The rule for replacing a congested link had a gap too, because it counted only what was still in flight after 3 s.

## The time between fsyncs

Fsyncs began [4 ms apart](server-speed.md#fewer-fsyncs-reads-and-writes-for-each-join). Without that spacing, `one-server`'s median fell from 6.9 to 5.4 ms, and the server
used 0.71 cores instead of 0.70, side by side. Only an overloaded server still spaces them.

## Rounds

One goroutine wrote a round of 483 devices in 10 to 20 ms, and a join waits for two rounds. Up to four now share it.
