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

@COMPARISON@
