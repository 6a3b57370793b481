# Keep-alives waited behind a storm of rejoins

**Found by** a model acting as tester, in `city-cut`, and then with 15,400 rejoins on a leader with 0.4 cores.

**How it showed.** 207 to 1,865 connected devices were removed with `LEASE_EXPIRED` (P6). The core also refused 49,917 of 52,722 joins in 40 s as silent, and their retries kept its queue full.

**Cause.** A batch's keep-alives were applied after its last request, and the next batch waited for that too. Leases fired meanwhile, and joins were judged by keep-alives as old as the queue.

**Fix.** [Keep-alives pass the requests](../../decisions/failures/keep-alives-pass-requests.md). It costs one mutex operation for each task of a long batch, and changes no message.

**Tests.** `TestKeepAlivesPassTheJoinsOfOtherDevices`, `TestKeepAlivesOfEveryNodePassItsRejoins`, `TestRejoinStormDrainsAtTheRateOfTheEventLoop`.

**Runs after the fix,** on 5 shared cores instead of 8, so neither gives a figure. In the first, violations ended 32 s after the heal, and 10 were wrongful leaves; the generator lagged by 257 ms at p99.
The second had 74, with a lag of 4.2 s, which makes it invalid. They were not traced. A [resume that waited behind joins](resume-behind-joins.md) was one remaining cause in the simulation.
