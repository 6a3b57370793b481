# Leads about servers of several nodes

Model testers left these as suspicions. The runs are of real processes on one machine, judged by a tester's own checker.

| Lead | Result |
| --- | --- |
| P4 alerts in a crash loop of all nodes | Not reproduced in two runs, of 16 and 50 kills, with 9,009 checks of a leave and 915 of a ban. The latest use of a key was 13.9 s after a leave. The original record was not at hand. Both runs showed the [known expiry](silent-device-in-a-fault-loop.md) of live members on peers. |
| Repeated pauses of 1.05 s | Reproduced, and open; see below. |
| A stuck follower blocks a purge | [Fixed](nodes-follower-blocks-purge.md). |
| The first `WatchRosters` message omits remote members | Fixed: it names them as absent while the room loads. |
| The Raft log is bounded by entries | True, by the code, and unchanged. Large entries cost disk space until 100,000 more have followed. No promise bounds it, and a full disk is handled. |
| A term jump deposes a healthy leader | By the code, a starting node must hear no leader for 8 s. It then costs one failover, which P8 covers. Not run. |
| One incomplete join in `node-faults` | Not traced. |

## Repeated pauses

With the leaders of two servers paused for 1.05 s in every 1.35 s, the slowest join took 11 to 16 s in four runs, and two of them missed frames. After 1 s of silence a follower drops its leader,
and with it the links that pass through it, even if no election follows.

**Failed attempt.** A follower kept such a leader for 2 s while its term lasted. Three runs then had late events too, so it was not kept.

**Test.** `test/known-issues/repeated-leader-pauses` uses pauses of 1.5 s and a round trip of 400 ms, with which every run fails.
