# The packet budget throttled for causes that it cannot relieve

This changes three of [the budget's rules](../failures/packet-budget.md#the-resulting-rules). Two runs of `big-city` on separate machines had suggested the last two. I confirmed them in the code and in
models, and did not repeat those runs.

## The start

The rate began at 5,000 packets a second, and grew by 2% in 100 ms while it was used. An idle server left that behind within about 11 s, so the slow start protected only the resumes after a restart.

| Option | Result |
| --- | --- |
| Store the last good rate | Not built. It does nothing for a new server, and a stored rate is usually the ceiling. |
| Double it until the first loss | Not built for restarts. Losses show 0.5 s late, so it would overshoot 32 times, and TCP's backoff then costs leases. |
| **Double it only while no device returns** | Kept. No device is absent, and no handshake has had a resume mark. The rate reaches its ceiling in 0.9 s. |

16,100 cold joins on a new server, 64 at a time, ran at 1,514, 1,488 and 1,506 a second before, and at 2,688, 2,704 and 2,502 after. The builds took turns, and differ by the other commits of those minutes too.

## The swing from 8,000 to 2 million

The top is the ceiling, and means that no limit is known. The bottom is the floor of one packet for each device: any backlog set the rate to 85% of what a quiet node had just spent. That included a backlog of the
core alone, as in a takeover, which fewer writes to devices do not shorten. It now stops joins and leaves the rate alone. A backlog of the sockets or the scheduler still lowers it.

I considered capping the growth of an unused rate at twice the last known capacity, as RFC 7661 does for TCP. One false loss at a low load would then leave a server with a low cap, and 2% steps to escape it. Not built.

## Some devices' bad network

The rate fell when 4% of the sampled writes were retransmitted, so 8% of the devices on a starved machine sufficed. A host loses the packets of all sockets alike, whereas a bad path keeps hitting the same ones.
The estimate now leaves out the quarter of the samples whose sockets had lost the most before. That does not bias it for a loss of the host.

In `TestBadPathsAreNoLossOfTheHostAndHideNone`, up to a fifth of 2,000 sockets lose over half of their packets. After the first 5 s, at most 2 of 100 measurements show a loss, and at least 40 of 50 do once the host loses a tenth.

**What remains.** Each socket's first loss still counts, so the rate can fall for a few seconds when many paths turn bad at once. So it does if over a quarter of the devices have bad paths.
Grouping by source prefix would cover the first case, except behind a proxy. Not built.

## Retry hints in a failover

In a run of `site-loss` on separate machines, the nodes shed 9,500 joins while their resumes waited for the new leader. They logged a shortage of packets, at a rate of 2 million and a pace of zero, and their hints of up to 5 s outlasted the wait.
Such a node now names the core, and its hints begin at 0.2 s, spaced only by the packets that the retries cost. That run was not repeated with this change alone.
