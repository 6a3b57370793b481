# What the fixes since release 0.2 cost in speed

**Method.** `rollcall-bench run` with the scenarios `join-storm` and `leave-storm`, on one shared machine with 32 AMD EPYC cores. Release 0.2 (f104dce) and the fixed code ran
alternately, three times each. No run had a violation, and nothing was tuned.

| `join-storm`, seed 9301 | f104dce | 30c709e |
| --- | --- | --- |
| Join to decrypt, p50 | 86.0, 81.9, 80.9 ms | 81.4, 81.4, 81.4 ms |
| Join to decrypt, p99 | 692, 432, 428 ms | 416, 426, 420 ms |
| Server CPU | 4.84, 4.21, 4.03 cores | 4.06, 4.17, 4.26 cores |
| Time spent waiting for a core | 179, 7, 6 s | 1, 2, 15 s |

| `leave-storm`, seed 9302 | f104dce | 27b2bb1 |
| --- | --- | --- |
| Leave to lockout, p50 | 7.41, 7.73, 7.70 s | 7.90, 7.67, 7.70 s |
| Leave to lockout, p99 | 12.19, 12.58, 12.19 s | 12.85, 12.19, 12.19 s |
| Server CPU | 1.62, 2.15, 1.56 cores | 2.60, 1.63, 1.76 cores |
| Time spent waiting for a core | 409, 890, 1 s | 1,118, 74, 35 s |

**Result.** No difference exceeds the variation between runs, which follows the time spent waiting for a core. Three runs on a shared machine cannot rule out a cost of
about a tenth in CPU time.

## After later fixes

The same method, on a machine that ran nothing else. No run had a violation.

| `join-storm`, seed 9601 | f104dce | 576b129 |
| --- | --- | --- |
| Join to decrypt, p50 | 83.5, 81.4, 79.9 ms | 82.4, 79.9, 80.4 ms |
| Join to decrypt, p99 | 432, 420, 418 ms | 248, 188, 179 ms |
| Server CPU | 4.60, 4.34, 3.83 cores | 4.61, 4.09, 4.21 cores |
| Time spent waiting for a core | 27, 18, 1 s | 57, 1, 3 s |

| `leave-storm`, seed 9602 | f104dce | 8b06ebb |
| --- | --- | --- |
| Leave to lockout, p50 | 7.41, 7.67, 7.70 s | 7.70, 7.41, 7.70 s |
| Leave to lockout, p99 | 11.86, 12.12, 12.19 s | 12.19, 12.19, 12.19 s |
| Server CPU | 1.56, 1.59, 1.70 cores | 1.99, 1.83, 1.71 cores |
| Time spent waiting for a core | 26, 2, 8 s | 11, 35, 70 s |

| `join-storm`, seed 9701 | f104dce | d0f414d |
| --- | --- | --- |
| Join to decrypt, p50 | 81.9, 82.4, 81.4 ms | 80.9, 81.4, 80.9 ms |
| Join to decrypt, p99 | 426, 404, 408 ms | 185, 181, 202 ms |
| Server CPU | 4.36, 4.36, 4.16 cores | 4.40, 4.33, 4.29 cores |
| Time spent waiting for a core | 6, 17, 2 s | 6, 2, 3 s |

The median CPU time of `leave-storm` is 15% higher. The cause of that, and of the lower p99 of joins, was not traced.

Most fixes cost availability instead: a server that cannot know the right answer waits or refuses. Each bug's file has that cost.
