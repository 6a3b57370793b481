# The storms and `one-server` beside release 0.4 and the baseline

The question was what this release's fixes cost. They cost about 3 KB of resident memory for each device of `one-server`. CPU time and the p50 and p99 latencies show no cost beyond the spread of the runs.
The slowest join of `join-storm` may be later.

## Method

Three rounds on an otherwise idle virtual machine of 32 cores (AMD EPYC), with no warm-up. Each round ran the [baseline](baseline.md) (5553f36), then release 0.4 (e8296d42), then this release.
`leave-storm` ran on one such machine, at f0f28f56. `one-server` and `join-storm` ran on a second, at 39fad782. Later commits were not timed.
Each version used its own generator and defaults, and the same scenario files with their own seeds:

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/rollcall ./cmd/rollcall-bench
ulimit -n "$(ulimit -Hn)"
bin/rollcall-bench run SCENARIO.json --output OUTPUT_DIRECTORY
```

All 27 runs are listed. None had a violation or an incomplete join. In this release and 0.4, none had a shed join or an unplanned reconnection; the baseline prints neither.

| The CPUs' wait for their host in each round, s | This release | Release 0.4 and the baseline, in sum |
| --- | --- | --- |
| `leave-storm` | 1.1, 2.0, 1.3 | 14, 16, 38 |
| `one-server` and `join-storm` | 3.4, 0.7, 2.4 | 19, 60, 8 |

The second column was not measured for each version, and the order never changed. So small differences in this release's favour may be the host's.

## `join-storm`

| Figure | 39fad782 | Release 0.4 | Baseline: readings, no figure |
| --- | --- | --- | --- |
| Join to decrypt, p50 ms | 74.8, 73.7, 75.3 | 75.3, 75.3, 74.8 | (94, 94, 91) |
| p99 ms | 128.5, 128.0, 133.1 | 138.2, 126.0, 133.1 | (1,925; 1,622; 946) |
| Slowest, ms | 221, 244, 271 | 226, 215, 220 | (2,465; 1,997; 1,419) |
| Key deliveries, thousands | 3,998 each | 3,998 each | (4,000 each) |
| A device's traffic, KB/s | 12.0 each | 12.0 each | (11.1, 11.2, 11.2) |
| Server CPU, cores | 4.00, 3.83, 4.20 | 4.01, 4.01, 3.98 | (6.59, 6.51, 6.59) |
| Largest server's resident memory, MiB | 155, 155, 157 | 151, 153, 151 | (82, 80, 79) |
| Generator's CPU, cores | 6.04, 5.90, 6.13 | 6.04, 6.05, 6.07 | 8.28, 8.01, 7.94 |
| Its schedule lag, p99 ms | 3.5, 2.9, 4.4 | 3.9, 3.3, 4.2 | 45, 48, 20 |
| Its schedule lag, max ms | 58, 27, 94 | 36, 18, 16 | 139, 234, 83 |
| Its frame lag, p99 ms | 6.4, 4.6, 5.5 | 5.8, 5.5, 5.7 | 1,073; 782; 52 |
| Its frame lag, max ms | 27, 34, 18 | 120, 84, 66 | 1,747; 1,957; 847 |

The baseline's generator lagged in all three runs, so they give no figure. The p99 misses its target of 125 ms by 3 to 8 ms.

An earlier comparison, also in turns, gave a p99 of 132, 127 and 130 ms at 282de400, and 194, 130 and 155 ms in release 0.4.

## `leave-storm`

| Figure | f0f28f56 | Release 0.4 | Baseline |
| --- | --- | --- | --- |
| Key deliveries | 249,500 each | 249,500 each | 275,809; 278,432; 267,652 |
| Leave to lockout, p50 s | 7.93 each | 7.96, 7.96, 7.93 | 6.00, 5.93, 5.90 |
| p99 s | 12.85 each | 12.91, 12.91, 12.85 | 10.81, 10.75, 10.75 |
| Slowest, s | 12.90, 12.92, 12.93 | 12.96, 12.95, 12.91 | 10.90, 10.80, 10.83 |
| A device's traffic, KB/s | 1.7 each | 1.7 each | 2.9 each |
| Server CPU, cores | 1.61, 1.53, 1.57 | 1.63, 1.70, 1.62 | 2.82, 2.52, 2.67 |
| Largest server's resident memory, MiB | 156, 156, 155 | 154, 152, 152 | 85, 85, 81 |
| Generator's CPU, cores | 0.72, 0.73, 0.73 | 0.74, 0.80, 0.74 | 2.55, 2.30, 2.52 |
| Its schedule lag, p99 ms | 1.2, 1.4, 1.4 | 1.2, 1.3, 1.2 | 2.1, 1.8, 2.4 |
| Its frame lag, p99 ms | 3.4, 4.0, 2.9 | 2.7, 3.2, 2.7 | 2.2, 1.6, 2.0 |

## `one-server`

| Figure | 39fad782 | Release 0.4 | Baseline |
| --- | --- | --- | --- |
| Join to decrypt, p50 ms | 5.5, 5.1, 5.7 | 5.4, 5.3, 5.3 | 6.0, 5.5, 5.5 |
| p99 ms | 29.1, 30.1, 29.3 | 30.6, 26.6, 34.0 | 30.3, 24.4, 25.3 |
| Slowest, ms | 63, 79, 55 | 66, 75, 83 | 63, 67, 62 |
| Key deliveries | 30,030 each | 30,030 each | 30,067; 30,074; 30,071 |
| A device's traffic, bytes/s | 298 each | 298 each | 279 each |
| Server CPU, cores | 0.46, 0.43, 0.48 | 0.45 each | 0.63, 0.58, 0.58 |
| Resident memory, MiB | 209, 207, 207 | 193, 193, 190 | 221, 209, 199 |
| Generator's CPU, cores | 0.73, 0.69, 0.75 | 0.71, 0.72, 0.72 | 1.27, 1.19, 1.19 |
| Its schedule lag, p99 ms | 1.4, 1.4, 1.5 | 1.4 each | 1.4, 1.3, 1.3 |
| Its frame lag, p99 ms | 1.5, 1.4, 1.4 | 1.5, 1.4, 1.4 | 1.2 each |

All three versions miss the targets of 4 and 15 ms. In [the earlier runs of 07be7a46](large-server-recovery.md#on-one-idle-machine), the p50 was 5.6, 5.7 and 6.2 ms, against 5.8, 5.0 and 6.3 in release 0.4.

## What the fixes cost

| Figure | Median beside release 0.4 | Assessment |
| --- | --- | --- |
| `one-server`: resident memory | 14 MiB more, or 7%: 2.9 KB for each of 5,005 devices | Higher in every round. It is near the 4.2 KB of [no longer lending TLS buffers](device-memory.md#the-tls-buffers-are-no-longer-lent), which these runs did not isolate. |
| The storms: largest server's resident memory | 4 MiB more, or 3% | Higher in every round. |
| `join-storm`: slowest join | 24 ms later | Later in two of three rounds, as in all three of [an earlier comparison](runs-against-earlier-releases.md#join-storm-commit-43cdc1d1-and-release-04). Not traced. The generator's longest schedule lag was also higher. |
| `one-server`: p50; server CPU | 0.2 ms more; 2% more | This release's runs lie on both sides of 0.4's. |
| The join p99 of both scenarios; the storms' CPU time, key deliveries, traffic and lockout | Equal or lower | No cost. |

Beside the baseline, both releases use less CPU time and 10% fewer key deliveries in `leave-storm`. But their lockout is 2.1 s later at p99, and their largest server there has 1.8 times the resident memory.
The baseline's p99 in `one-server` was also lower in two of three rounds.
