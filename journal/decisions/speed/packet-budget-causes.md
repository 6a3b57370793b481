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

## A passing shortage

One run of `peak` shed 1,136 joins on a machine that had lost most of its CPU time and retransmitted for some seconds. Pauses alone do not do that: a server process that was stopped ten times for 0.35 s never lowered its rate, and its joins took up to 0.6 s.
Losses do. Each 0.6 s of them lowers the rate below what was delivered, and it then needs 4 to 5 s to grow back to the ordinary load.

The rate now returns to the recent peak of unthrottled spending, once, when 0.5 s have passed without a loss. Two simulated workloads judged the variants. In the first, a server with a call of 200 under churn is held to 60% of its
packets from 18 to 19.5 s, and a normal join takes 52 ms. The second is the crash of `TestBusyHourAboveThePacketLimitKeepsEveryPromise`, whose limit stays.

| The rate returns to | Last second with a join over 100 ms, three seeds | Busy hours with late keys (P5) |
| --- | --- | --- |
| Nothing | 27, 28, 27 | 0 of 80. One failed `P1.not_mirrored` |
| The least spending of 0.5 s | 20, 23, 22, and joins of 70 to 90 ms for up to 5 s more | Not run |
| The peak | 20, 21, 20 | **2 of 20** |
| **The peak, counted only after 5 s without a shortage** | 20, 21, 20 | 0 of 80, with 9% more dropped packets |

The third variant took a restart's burst for carried, because no sample shows the losses of handshakes. In one of the kept variant's three runs, 3 joins were shed during the limit itself.
Subtracting spurious retransmissions (`tcpi_dsack_dups`) was not built: it would also hide the loss of inbound packets, and no machine at hand could drop packets to compare.

## Really delayed packets

The figures for phones still add their delay above TCP, so they hide slow start. The kernel of the development machine has no `netem` queueing discipline, and the check was not made.
