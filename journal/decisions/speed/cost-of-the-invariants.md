# What the new invariants cost in the storms

The elapsed clock, three mirrors, `roomsync` and `DecideJoin` are all on the path of a join. The question was whether they made it slower.

Release 0.3 (5db3917) and the new code ran alternately, three times each, on a machine of 32 AMD EPYC cores that ran nothing else. No run had a violation.

| Figure | Release 0.3 | New |
| --- | --- | --- |
| `join-storm`, seed 88102, at 4b6e7ad1: join to decrypt, p50 | 81, 81, 80 ms | 81, 82, 81 ms |
| The same, p99 | 204, 185, 185 ms | 203, 178, 187 ms |
| Server CPU | 4.42, 4.13, 4.10 cores | 4.42, 4.39, 4.47 cores |
| Generator lag, p99 | 5.5, 4.5, 7.3 ms | 4.0, 3.1, 4.1 ms |
| `leave-storm`, seed 88101, at 642e13b3: leave to lockout, p99 | 12.2, 12.2, 12.1 s | 12.9, 12.6, 11.9 s |
| Key deliveries | 333, 469, 471 thousand | 250, 408, 469 thousand |
| Server CPU | 1.84, 1.90, 1.79 cores | 1.70, 1.71, 1.91 cores |

Joins take as long as before. Their median server CPU is 7% higher, at the top of the old range. The third mirror is a likely cause, which I did not measure by itself.

**What failed.** I first ran both storms at once, on 16 cores each. The generator of `join-storm` then lagged by 2 to 4 s in all six runs, so those have no figure.
That of `leave-storm` lagged by 2 ms, and its figures above are from those runs.
