# The baseline

Commit **5553f36** is the first in which the demo, the tests and both storms pass on real processes. All speed
work is compared with it.

Its figures, from single runs on a shared 32-vCPU AMD EPYC machine that other work also loaded:

| Scenario | Result |
| --- | --- |
| `join-storm` | No violation. Join to decrypt p50 135 ms, p99 3,375 ms. Servers 8.0 cores, generator 8.5. |
| `leave-storm`, on commits next to it | No violation. 249,500 and 278,855 key deliveries. Longest lockout 11.2 and 11.0 s. |
| 30,000 settled devices | Servers 3.35 cores, generator 5.09. |
| `peak` | It did not finish its ramp, here or on an idle machine of that size. |

## Against commit 2704aeb

Alternating runs on an otherwise idle 32-vCPU machine, three of each, all without a violation. The later commits change only
recovery and the accept loop.

| Figure | Baseline | 2704aeb |
| --- | --- | --- |
| `join-storm`: join p99, ms | 6,390; 1,098; 1,114 | 442; 440; 440 |
| join p50, ms | 166; 89; 94 | 122; 123; 120 |
| server cores | 6.73; 6.33; 6.53 | 4.47; 4.49; 4.26 |
| generator cores | 8.81; 7.86; 8.07 | 6.08; 6.30; 5.91 |
| `leave-storm`: key deliveries, thousands | 277; 275; 279 | 305; 309; 311 |
| server cores | 2.68; 2.60; 2.51 | 2.14; 2.28; 2.04 |

The host was contended during the baseline's first run. Two figures got worse. The median join is about 30 ms slower, which is
the price of the [flush grid](server-speed.md). The leave storm takes 11% more deliveries; that was not traced.

## Against commit a0c11d1

Alternating runs on the same kind of machine. The host was contended during the first pair, in which both of the baseline's runs had violations. No other run had one.

| Figure | Baseline | a0c11d1 |
| --- | --- | --- |
| `join-storm`: join p99, ms | Failed; 774; 897 | 737; 438; 451 |
| join p50, ms | Failed; 88; 91 | 157; 121; 121 |
| server cores | 5.82; 6.28; 6.65 | 3.83; 2.72; 2.83 |
| generator cores | 7.72; 7.73; 8.11 | 5.58; 4.91; 4.94 |
| `leave-storm`: key deliveries, thousands | Failed; 279; 275 | 312; 355; 345 |
| server cores | 2.88; 2.69; 2.82 | 1.89; 1.68; 1.58 |

The leave storm now takes a quarter more deliveries than the baseline. That was not traced.
