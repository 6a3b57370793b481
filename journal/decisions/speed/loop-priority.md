# A higher priority for the busy event loop

Release 0.4 has it. It has since been [deleted](#timed-alone-and-deleted).

**Problem.** In a run of `national`, the largest server's new leader needed 20 s to adopt its rooms. Its event loop had work all the time, but 2.6 s of CPU time in 11 s. The machine was 85% busy with the node, two other
servers and the network's tunnel. The kernel's counters showed the process running for 662 s and waiting for a core for 722 s. Most threads that displaced the loop were serving devices that then waited for it.

I first blamed the Go scheduler, as in [an earlier convoy](../failures/lock-convoys.md). An execution trace refuted that: in 1.2 s the loop was runnable for 11 ms and blocked for none.

| Option | Result |
| --- | --- |
| Lock the loop to a thread of high priority for good | Not built. Each wake-up of a locked goroutine also wakes a second thread, on the path of every join. |
| Lower the other threads, which needs no permission | Not built. The process would lose against its neighbours. |
| Raise it after 20 ms of backlog, until it blocks | Built. A reviewing model objected that a faster loop soon empties its queues, and so loses the priority. |
| Raise it after 100 ms in which it was half busy, until it is a fifth busy | Chosen. |

`BenchmarkTakeover` with 30,000 devices and 300 joins a second ran with 8 threads on three cores, beside three busy processes and some builds. The variants took turns. Times are in seconds.

| Variant | Adoption ends | Confirmed on the peer | Join p99 |
| --- | --- | --- | --- |
| Before | 4.2, 3.8, 3.6 | 4.3, 3.9, 3.6 | 2.0, 1.4, 0.9 |
| By the backlog (the third run's output was lost) | 2.2, 1.6 | 2.7, 2.3 | 2.0, 1.7 |
| Before, on a later commit | 3.0, 3.2, 3.2 | 3.2, 3.2, 3.3 | 0.9, 0.9, 1.1 |
| By the busy share | 1.2, 1.9, 1.2 | 1.4, 2.6, 2.5 | 0.9, **1.4, 1.9** |

The adoption takes under half of the time, but the joins were no faster, and in two runs slower. The benchmark's devices share the process, so the loop takes its time from them.
It gains nothing on a machine with idle cores, nor against a host that steals CPU time. Without `CAP_SYS_NICE` or `LimitNICE` it has no effect.

## Timed alone, and deleted

`BenchmarkTakeover` ran on three cores with [prepared rooms](../failures/prepared-rooms.md), alternately with and without the boost. Times are in seconds from the fault.

| Load | Boost | All rooms adopted | Confirmed on the peer | Join p99 |
| --- | --- | --- | --- | --- |
| 36,000 devices and 350 joins a second, alone on the cores | With | 2.1, 1.3, 2.2 | 1.8, 1.1, 1.8 | 1.4, 0.9, 1.6 |
| | **Without** | 1.2, 1.3, 2.1 | 1.0, 0.9, 1.8 | 0.9, 1.0, 1.1 |
| 24,000 and 250, with 8 threads beside three busy processes | With | 0.9, 1.8, 1.6 | 0.9, 2.1, 1.8 | 1.0, 3.0, 1.7 |
| | **Without** | 2.4, 1.7, 2.6 | 1.9, 1.2, 2.3 | 1.2, 1.1, 1.1 |

A build shared the cores during the second run of the third row. The boost shortened the adoption only beside other busy processes, and joins were slower with it in four of six pairs.
A node of `site-loss` has its machine to itself, and joins are what users wait for. So it is gone, and the systemd unit needs no `LimitNICE`. It was not timed on separate machines.
