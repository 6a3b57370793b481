# Leads about servers of several nodes

Model testers left these as suspicions. The runs are of real processes on one machine, judged by a tester's own checker.

| Lead | Result |
| --- | --- |
| P4 alerts in a crash loop of all nodes | Not reproduced in two runs, of 16 and 50 kills, with 9,009 checks of a leave and 915 of a ban. The latest use of a key was 13.9 s after a leave. The original record was not at hand. Both runs showed the [known expiry](../memberships/silent-device-in-a-fault-loop.md) of live members on peers. |
| Repeated pauses of 1.05 s | [Fixed](repeated-leader-pauses.md) for pauses of up to 1.7 s; see below. |
| A stuck follower blocks a purge | [Fixed](../retention/nodes-follower-blocks-purge.md). |
| The first `WatchRosters` message omits remote members | Fixed: it names them as absent while the room loads. |
| The Raft log is bounded by entries | True, by the code, and unchanged. Large entries cost disk space until 100,000 more have followed. No promise bounds it, and a full disk is handled. |
| A term jump deposes a healthy leader | By the code, a starting node must hear no leader for 8 s. It then costs one failover, which P8 covers. Not run. |
| One incomplete join in `node-faults` | No broken promise. Seed 9503 had two, both on the server that has no majority from 205 to 225 s. They were scheduled at 210.1 and 210.6 s, and their devices left at 221.5 and 220.7 s. The report counts any join as incomplete that is abandoned after over 10 s. |
| Expired devices were not back 12 s after 2 of 30 rolling restarts | Not reproduced, and probably dead clients; see below. |

## Expired devices after a rolling restart

The tester had stopped nine `rollcall join` processes until their leases fired, restarted the nodes leader first, and continued the processes. In both failures none of the nine returned.

A node that stops waits 1 s for a stopped client to close its socket. The three restarts took 1.9 to 3.1 s in the 28 passes, and 1.0 and 1.4 s in the failures, where no node took over 0.6 s. So those sockets had closed before the restarts.

| Runs | Result |
| --- | --- |
| 48 restarts, and 30 with the tester's script | The devices returned, in the 48 within 1 s |
| 40 after an earlier pause, restart or kill of nodes, on overloaded cores | All returned within 1.3 s |
| 1 on idle cores, after a kill of the stopped clients | The failure's signature: restarts of 0.7 s in all, and nobody returned |

The failed runs kept neither the clients' output nor their exit codes, so what ended them, if anything did, is unknown.

## Repeated pauses

With the leaders of two servers paused for 1.05 s in every 1.35 s, the slowest join once took 11 to 16 s in four runs, and two of them missed frames. After 1 s of silence a follower dropped its leader,
and with it the links that pass through it, even if no election followed.

**Failed attempt.** A follower kept such a leader for 2 s while its term lasted. Three runs then had late events too, so it was not kept.

The [later fix](repeated-leader-pauses.md) extends the election timeout too. Longer pauses stay open as `test/known-issues/repeated-leader-pauses`.
