# The limits on separate machines

## The questions

One machine of 32 cores cannot hold 200,000 devices, and a scaled run has other bottlenecks.

1. Do `peak-faults`, and `peak` with the federation split into halves for 70 s, keep every promise?
2. Does the call of 20,000 in `address-faults` survive its faults, once the checker keeps up?
3. Are `city-cut` and `city-restarts` free of violations on two new seeds each, under the checker without its excuses?

## The runs

Each ran once on 40 virtual machines of 8 cores, and none was selected for its speed. Servers had 16 of them, and 29 in `address-faults`. A *set* is the same machines. The generator's lag is its p99.
The *halves* run is `peak` with the even servers cut off from the odd ones from 135 to 205 s. The checker is that of each build, and has had [no listed excuse](../../bugs/tests/ungranted-excuses.md) since set 2.

| Set, build | Scenario, seed | Lag, ms | Violations |
| --- | --- | --- | --- |
| 1, 6ec4a3e9 | `peak-faults`, 30101 | 10 | **14.9 million**, with 24,202 wrongful leaves and 2 ghosts |
| | Halves, 30102 | | No result: I set a start time that preceded the rooms' creation |
| 2, 9d455338 | `address-faults`, 30103 | 12 | 0. The checker was at most 23 s behind |
| | Halves, 30104 | 2 | **1,029**: 1,023 of P5 and 6 of P3, 6 to 10 s after the heal |
| 3, 291d2ffc | `city-restarts`, 30105 | 3 | **161**: 83 of P8, 58 of P5, 8 of P3, and 12 of P2 that match an error of the checker |
| 4, 20a22785 | `peak-faults`, 30106 | 3 | **20** missing keys, 11 s after the end of server 7's pause. Not traced |
| | `city-restarts`, 30107 | 3 | **47,240** of P5 and P3, 10 to 19 s after the restart of all nodes |
| 5, 8f68ab9c | `city-restarts`, 30108 | 3 | **1** missing key, 11 s after that restart. Not traced |
| 6, e6a6a7b2 | `city-cut`, 30109 | 6 | **10,461** of `P3.member_missing`, 5 to 8 s after the heal |

**On these builds, only the second question has the answer yes.**

## What failed

- **30101** had two failures. Server 0, with 17,600 devices on one node, needed 25 s for its resumes, because [light loss held its packet budget at the floor](../speed/resume-window.md).
  Later the machine of three servers lost over half of its CPU time to its host, and [its devices' dials kept its network full](../failures/congestion-backoff.md) for the remaining 200 s. Neither recurred in 30106, whose machines were different.
- **30104.** The examples are all devices of server 0. At the heal its machine lost 30 to 50% of its CPU time and retransmitted a tenth of its segments. The packet budget was at its floor of 17,600 a second, while the machine sent 70,000 to 95,000. What the others were is not measured.
- **30105 and 30107** are in [the restart's entry](../speed/resume-window.md). 30107 had a loss signal that fired on healthy connections. In 30108, without it, half of the devices had resumed after 6.2 s, 99% after 8.0 and the last after 9.7. The machines differed too.
- **30109.** The examples are the hall's devices on server 1, which lacked members whose joins had waited for the heal. The machine of its second node lost 37% of its CPU time, and retransmitted 11% of its segments in those seconds.
  1,730 devices of that node redialled, and the server logged no overload. The rejoins after the lost uplink had no violation: half after 11.9 s, and the last after 19.3.

30104 and 30109 look alike: a heal's burst of rosters and keys exceeds what a slowed machine's network carries, and TCP's backoff then delays some devices for seconds.
An idle packet budget grows to its ceiling, so it does not pace the start of such a burst. That was inferred from the counters. [Later runs](../failures/burst-limit.md) traced it, and have the fix.

## A wrong guess

I took a run on two cores for proof that the budget left half of a limited link unused after a crash. Its generator was over 20 s late. On three cores the same limit passed in 7 s.

## Further questions

4. Does the failure at the heal of `city-cut` recur on a new seed, and which packets does the slowed machine send then?
5. Does `national` keep every promise with this release's fixes? It needs 114 machines.

Seeds 40101 to 40109 led to [the burst rate](../failures/burst-limit.md#runs), whose entry has their results. These runs followed them:

| Set, build | Scenario, seed | Lag, ms | Violations |
| --- | --- | --- | --- |
| That of 40109, c8c09931 | `city-restarts`, 40109 | 1 | 0. Half of the devices had resumed after 4.9 s, and the last after 8.1. The four followers retransmitted 9,400 segments a second, against 1,800 with the burst rate |
| 7, da365e31 | `national`, 40110 | 27 | **At least 2,876,863.** The results of three load machines and one server machine were not fetched |
| 8, 39fad782 | `city-cut`, 40111 | 2 | **53,050**: 40,689 missing members, 12,360 of P5 and one ghost. All but 11 came 5 to 16 s after the heal |
| | `peak-faults`, 40112 | 2 | 0 |
| 8, 1bfecea1 | `city-restarts`, 40113 | 2 | 0. Half had resumed after 4.2 s, and the last after 5.5 |
| | `city-cut`, 40114 | 2 | 0. Half had rejoined after 7.8 s, and the last after 12.6 |
| | Halves, 40115 | 2 | **33** of P5, 12 to 16 s after the cut, and none at the heal. The examples are devices of server 3. Its machine lost 31% of its CPU time and retransmitted 4,000 segments a second. They fit [a cut under a packet limit](../../../test/known-issues/cut-under-a-packet-limit), and are not traced |

- **40110.** `national` does not hold. The machine of server 0's first leader lost half of its CPU time to its host, and had 7 to 11% idle. That server fell behind its peers in the burst of joins, 4 s before the scenario's fault,
  and served no roster from 194 to 215 s. Most violations are missing keys in those seconds. Later, two more of its machines lost 53 and 70% of their time, and their devices redialled. So did those of a node of server 6, and server 51 shed joins for 30 s.
  The run had 944 wrongful expiries, 3,661 silent members that were kept, 36 ghosts, 2,754 late replications and 125 incomplete joins, and no violation of P4 or P7. Nothing was traced further. Release 0.4 did not run on those machines, so a regression is not excluded.
- **40111.** Over half of the hall's joins had waited for the cut-off server, and completed together at the heal. The examples are that hall's devices, on many servers. The five server machines that I read were at least 46% idle, and retransmitted almost nothing.
  The five machines with the hall's devices were 1 to 10% idle. So I infer that the devices were slow, but did not prove it. The ghost came 5.7 s after its leave. The 11 violations at 286 to 288 s are not traced.
