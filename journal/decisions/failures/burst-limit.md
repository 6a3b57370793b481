# A sudden load starts at a rate that the host has carried

## Problem

We had [inferred](../checking/limits-on-separate-machines.md#what-failed) that an idle packet budget does not pace a heal. A diagnostic build logged each node's packets by kind, its budget and its acknowledgements' delays, and the machines' TCP counters were sampled.
This is server 0 of `peak` in halves, seed 40103, with 17,600 devices and under 10% of its CPU time stolen. That run had 3,547 violations.

| Second after the heal | 1 | 2 | 3 | 4 | 6 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| The budget's rate | 2 million | 2 million, then 35,000 | 17,600 | 17,600 | 17,600 | 6,500 |
| Writes other than answers to keep-alives | 30,500 | 21,800 | 8,100 | 7,800 | 5,400 | 2,500 |
| Packets that the machine's interface dropped | 600 | 27,200 | 7,200 | 5,900 | 3,100 | 3,100 |
| Its retransmissions | 500 | 17,600 | 13,100 | 10,000 | 9,000 | 6,200 |
| Duplicates that it received | 100 | 2,700 | 6,600 | 10,500 | 10,000 | 4,700 |

So the inference holds there. The first loss showed after 0.4 s, and was ignored for 0.5 s as an isolated one. From then on, retransmissions outnumbered the paced writes, and no rate could end them. The rotations 7 s after the cut did the same.

It does not explain everything. In `city-cut`, seed 40102, a machine with 57% of its time stolen lost packets at the heal while its node spent only its quiet 12,000 a second. And the return after a lost uplink is congested by dials, which no budget paces.

## Design

**Invariant.** The rate of writes exceeds the host's recent peak only gradually, so that a limit shows before it is exceeded by a fifth.

The token bucket takes the lesser of the controller's rate and a [burst rate](../../../internal/edge/README.md#the-packet-budget). The controller is unchanged. Waiting writes merge, so a lower rate also sends fewer packets in all.
The least burst rate of 25,000 is below the 38,000 that the machine above carried without a loss, and above the 17,500 that a server of `join-storm` spent at most in a lagging local run. Resumes and admitted joins add to it while they last, since they have deadlines and their own pacing.

| Not kept | Why |
| --- | --- |
| A send window: a cap of the rate by the delay of the fastest device's acknowledgements | Built. On separate machines it applied in 5 measurements of a run, because the interface drops from a short queue and some path was always prompt. Behind a local queue of 2 s it stopped nearly all writes, and spurious retransmissions still kept that queue for 15 s |
| Growth of 5% whenever 70% of the rate is spent | Built. It kept 43% of headroom over each peak, so a cut began at 44,000 and reached 65,000, and the interface dropped 32,000 packets. That run had no violation |
| Keeping the rate that resumes have needed, like a peak | Built. The host had never carried it, and the burst after a restart's rosters went out unpaced |
| Reacting to the first loss at once | By the trace, 30,000 writes have left by then |
| Remembering the rate of the last loss | It does nothing for the first burst, and a machine's limit varies by half with its host's load |
| Pacing the resumes too | They would wait over 1 s on a host without a limit |

**Wrong guess.** I expected a long queue, as in [the earlier collapse](congestion-backoff.md), and built the window first.

## Runs

Each ran once on 40 machines, most with the diagnostic logs. The machines and their stolen time differ between runs, so the counts of violations alone prove little.

| Build | Scenario, seed | Violations | Observed |
| --- | --- | --- | --- |
| Before | `city-cut`, 40101 | 1,115 | [Late rejoins](../../bugs/overload/late-rejoin-without-a-hint.md), beside a machine with half of its time stolen. The last came after 14.9 s |
| Before | `city-cut`, 40102 | 6,052 | Late keys of rejoined devices in the hall. The last rejoin came after 26.5 s |
| Before | Halves, 40103 | 3,547 | Server 0's interface dropped 53,000 packets after the heal, and 46,000 after the cut |
| The window, and [fewer key requests](../../bugs/overload/key-requests-across-a-cut.md) | `city-cut`, 40104 | 133 | Late keys of rejoined devices. The last rejoin came after 13.1 s |
| Also the burst rate, with growth from 70% | Halves, 40105 | **0** | It dropped 600 after the heal, and 32,000 after the cut. That machine was faster |
| No window; rejoins shed by their age | `city-cut`, 40106 | **0** | The last rejoin came after 14.4 s. No follower retransmitted over 200 segments a second at the heal |
| The same | `city-restarts`, 40107 | No result | The change of the key requests crashed the load generator |
| That fixed; growth of 3% while the bucket empties | `city-restarts`, 40108 | **108,703** | Two followers' machines had 48 and 26% of their time stolen. On a healthy one, the handshakes had left the burst rate above 100,000, so the writes after the rosters lost two thirds, and its budget stayed low for 9 s. One pair lacked a key for 20 s more, which is not traced |
| The rate of resumes ends with them | `city-restarts`, 40109 | **0** | The followers had at most 5% of their time stolen. Half of the devices had resumed after 5.2 s, and the last after 7.5 s |

**Cost.** In the fifth and sixth runs, the nodes that I read queued no write outside the faults' effects. In the rolling restart of seed 40108, the burst rate delayed resumes by up to 0.4 s and other writes by up to 0.8 s, before the resumes' rate was added to it. `BenchmarkJoinRate` with one node, alternately on three cores and with the diagnostic logs, made 5,102, 4,507 and 5,212 joins a second before, and 4,476, 5,012 and 4,897 after.
Two local runs of `join-storm` timed nothing, since their generators lagged by 24 s.

## What stays open

- A host that carries less than 25,000 packets a second gains nothing, so the [cut](../../../test/known-issues/cut-under-a-packet-limit), the [sudden limit](../../../test/known-issues/sudden-packet-limit), the [node's loss](../../../test/known-issues/node-loss-under-a-packet-limit) and the [flood](../../../test/known-issues/flood-of-joiners-mutes-members) still fail. So does the [disk loss](../../../test/known-issues/disk-loss-under-a-packet-limit), whose limit is a setting.
- After a lost uplink, each node accepts up to two dials for each device at once. Its network is congested for 4 s, and the event loop then needs 8 s or more for the rejoins.
- The budget charges a TCP acknowledgement for each of up to 25 frames that arrive together. After an outage that overstates its spending several times for 2 s.
