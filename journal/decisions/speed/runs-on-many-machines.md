# Runs of the large server and large calls on many machines

One machine of 32 cores cannot judge `peak` or `big-city`: its generator lags by seconds. Each run below answers a question that such a
machine has left open. The machines are virtual, have 8 cores, and are joined by tunnels that use those cores. Their processors differ by
up to a factor of 2.

## Where do the server cores of `peak` go?

A tenth of `peak`'s meetings on one machine costs 1.3 cores, and 40 idle servers 1.0. Neither shows the halls' share, nor which joins set
the p99 when 40 servers are linked. So the first run profiles every server of the whole scenario, before the changes to keys and joins.

That run has no figure. Its start left only 13 s for the rooms, so nine load hosts never began, and a quarter of the meetings and one hall were
missing. The rest took 10.5 cores: 26% system calls, 20% the scheduler's wake-ups, 6% the event loop and 4% garbage collection. By layer, the
devices' reads and answers took 22%, and the links 20%. The hall's p99 of 1.8 s came from load machines whose hosts took over half of their CPU time.

## Does `big-city` survive its failovers?

One machine holds the devices of its largest server, but not also two halls on 25 servers, nor the packets of a real network. The question is
what remains once a takeover is lazy, keys bypass the leader, and devices notice a silent node.

The same machines then ran `site-loss`, `address` and `moderated-hall`, which ask the same of 100,000 devices and of large calls.
All four ran commit e7dec40d, with a generator lag of under 3 ms at p99.

| Scenario, seed, machines | Violations | Figures |
| --- | --- | --- |
| `big-city`, 9102, 48 | 0 | Gap 0.7 to 1.4 s. Joins in the failovers: p99 5.0 s, max 5.8 s. A hall's device 15.3 KB/s |
| `site-loss`, 9103, 34 | **16,170**: no roster for 10.7 s | Gap 1.8 to 6.4 s. Joins in the failover: p99 19 s. Adopting 18,000 rooms took 11 s |
| `address`, 9104, 30 | 0 | Join p99 1,057 ms. A listener 1.1 KB/s, a sender 69.8 KB/s. 26 server cores |
| `moderated-hall`, 9105, 12 | 0 | Unmute p99 218 ms, or 1.3 ms if prepared. Lockout p99 9.9 s |

## Do the corrections hold, and does `peak` reach its rows?

The new leader of `site-loss` was ready after 0.6 s, but adopted rooms ahead of its edges' first batches. In `address`, reports that waited for vanished
devices dissolved the buckets. Both are corrected on one machine, which cannot show the tail of a real burst. `peak` and `peak-lobby` run beside release 0.3 on the same machines.

These machines' hosts took up to 70% of their CPU time, so the generator was up to 2.3 s late, and no latency below counts as a figure.

| Scenario, commit, seed | Violations | Observed |
| --- | --- | --- |
| `site-loss`, 80d85d9c, 9106 | **770**, nearly all just over a limit of 10 s | Gap 0.9 to 2.3 s. Joins in the failover: p99 23 s |
| `site-loss`, ef4acf39, 9108 | 0 | Gap 0.8 to 1.3 s, and 2.4 s on one node. Joins in the failover: p99 6.4 s, max 8.8 s |
| `peak`, 80d85d9c, 9107 | **4**: one missing key, on a load machine that lost 68% of its CPU time | Hall p99 541 ms, meetings 631 ms. 14.06 KB/s. 13.1 cores. 444 MiB for 17,955 devices |
| `peak`, release 0.3, 9107 | 0 | Hall p99 954 ms, meetings 399 ms. 26.5 KB/s. 14.0 cores. 664 MiB |

In the first `site-loss`, only 200 of 1,100 joins a second completed until the arrivals stopped, also after the adoption had ended. The core loaded a join's room
before it refused the join, so the retries kept it behind. The second run refuses first. It also had a fix for streams between nodes and a leader with less stolen time, so the gain is not that change's alone.

The server cores of `peak` hardly fell. After the ramp, 36% of them are system calls, 20% the scheduler and 8% garbage collection, and devices' reads and answers account for 30%.

## What does the corrected code give in `big-city`, from lobbies, and in `address`?

`big-city` last ran before the adoption left the path of joins, `address` before reports were bounded, and `peak-lobby` never.
All four ran commit a37138c8 without a violation, and with a generator lag of 2.0 to 3.2 ms at p99.

| Scenario, seed | Figures |
| --- | --- |
| `big-city`, 9109 | Gap 0.53 to 0.69 s. Joins in the failovers: p99 0.8 to 1.7 s, max 2.0 s. None was shed. A hall's device 12.6 KB/s |
| `peak-lobby`, 9110 | Hall p50 95 ms, p99 533 ms. Meetings p50 60 ms, p99 173 ms. 14.2 KB/s. 11.2 cores. 6 machines lost over half of their CPU time at some moment |
| `site-loss`, 9111 | Gap 0.7 to 1.8 s. Joins in the failover: p99 7.2 s, max 10.4 s, and 4,000 shed. Otherwise p99 1.1 s. The adoption took 5.5 s |
| `address`, 9112 | Join p50 549 ms, p99 1,851 ms, and 298 shed. A listener 1.0 KB/s, a sender 63 KB/s. 26.9 server cores |

The cause of the shed joins in `address` is unknown, and the earlier run had none. In `site-loss`, the adoption of 18,000 rooms still shares the event loop with the joins.
[Four costs of that loop](../failures/takeover.md) were removed after this commit.

## What keeps the new leader of `site-loss` busy, and what sheds the joins of `address`?

`BenchmarkTakeover` has no watchers, no sockets and three nodes, and its joins take 1.3 s at most. So the next run profiles the real leader for the 8 s after the fault.
The same machines then profile the first seconds of `address`, whose 100 servers do not fit one machine.

Both ran commit d822a13a, with a generator lag of under 5 ms at p99. Hosts took up to 70% of some machines' CPU time.

| Scenario, seed | Violations | Observed |
| --- | --- | --- |
| `site-loss`, 9302 | 0 | Gap 0.8 to 1.6 s. Joins in the failover: p99 10.3 s, max 14.2 s. [They waited behind the adoption](../failures/takeover.md#joins-behind-the-adoption) |
| `address`, 9303 | **382,573** | Two servers on a machine that lost 67% of its CPU time fell behind in the first seconds, [never caught up, and added members who had left](../failures/forwarding-under-a-backlog.md) |

## Does `national` hold?

A tenth of it needs about 22 cores, and on eight shared ones it only starved. So it first runs on one separate machine of 32 cores, and then whole.

Both ran commit 8f870eba.

| Scenario, seed, machines | Violations | Observed |
| --- | --- | --- |
| A tenth, 9305, 1 | 0 | No figure: the host took a fifth of the CPU time, and the generator was 2.3 s late at p99 |
| `national`, 9306, 36 for servers and 46 for load | **Millions; the run is void** | The largest server [never recovered from its failover](../failures/large-server-without-a-leader.md), and about 70,000 joins never completed. The load hosts were interrupted before their final comparisons had ended |

## Does `peak` hold now that devices notice a stalled uplink?

Its only run since the bucket keys had four violations and a lagging generator, so the main figure is unknown. It runs beside release 0.3 on the same machines.

Both used 18 machines for servers and 26 for load, with a generator lag of under 4 ms at p99, and had no violation.

| Commit, seed | Hall p50; p99, ms | Meetings p50; p99, ms | Other figures |
| --- | --- | --- | --- |
| 5e39836d, 9310 | 143; **2,261** | 70; **815** | 13.8 KB/s, 10.2 cores, 1,136 shed joins |
| Release 0.3, 9310 | 158; 508 | 73; 436 | 26.2 KB/s, 11.1 cores, none shed, 715 unplanned reconnections |

In the first run, the machine of three servers lost 56 to 69% of its CPU time for most of the time from 110 to 195 s, and retransmitted 4,600 segments a second around 165 s. The slowest seconds are those. In the second it
lost up to 72% and retransmitted up to 1,500. One pair cannot tell whether the release or the moment made the difference.

## Do `site-loss` and `address` hold after their corrections?

The slowed benchmark of the takeover has no watchers and no sockets, and no single machine holds 100 servers that are short of CPU time.

| Scenario, commit, seed | Violations | Observed |
| --- | --- | --- |
| `site-loss`, d2af9316, 9311 | Not run | I set its start too early for the rooms |
| `address`, d2af9316, 9312 | 0 | Most machines lost over 40% of their CPU time at some moment, and no server fell behind for good. No join was shed. Join p50 692 ms, p99 2,048 ms, but the generator was 32 ms late at p99 and 0.6 s at most |
| `site-loss`, 0ad814ac, 9313 | **2** | Gap 1.0 to 2.0 s. Joins in the failover: p99 5.4 s, max 9.7 s, and over 2,300 shed. Otherwise p99 0.69 s. The adoption took 6.9 s |

Both violations are `P8.key_unusable` for one pair, 1.8 and 2.8 s after the fault, as once before. The receiver held the key, so its roster must have lacked the sender, a new member of another server. My guess, untested: the renewal
that showed that sender was in the lost leader's last batch, which has no write and reached only a lost node. The device then resumed on an edge whose replica counted as unchanged.

## Where does a join of `peak` spend its time, and does `national` hold on enough machines?

One machine cannot run either, and the last runs left open whether `peak`'s tail is the release's or a starved machine's. Each join now names its last server, and each machine's stolen time is sampled each second.

| Scenario, commit, seed, machines | Violations | Observed |
| --- | --- | --- |
| `peak`, 0b833afd, 9401, 44 | 0 | Hall p50 133 ms, p99 291 ms. Meetings 78 and 198 ms. 14.35 KB/s, 11.2 cores, 472 MiB for 17,965 devices. No join was shed. [The phases](where-the-time-goes.md) |
| `national`, d98148d9, 9402, 50 for servers and 45 for load | **The run is void**: one host took a leader's successor for the fault's target | Servers 0, 3 and 6 [stalled again and again](../failures/large-server-without-a-leader.md), and joins took up to 270 s. The other four survived their failovers |

For `peak` I started 54 machines and dropped the ten that lost the most CPU time in a test of 6 s; later runs do the same. The earlier tail of 2,261 ms did not recur.

Before its fault, `national`'s running meetings took 564 ms at p50 and 1,210 ms at p99. Of the 212 that took over 1 s, 149 had waited over 330 ms for their roster on a server with several nodes, which is the cost of a leader's redirect to a phone.
When the call of 20,000 began to fill, its joins took 6.2 s at p99, nearly all waiting for keys from the largest server.

## Does `national` hold once a busy loop no longer counts as stalled?

No single machine holds its 145 processes with their 14,000 links. This time each further node shares its machine with only one small server.

Both runs had 72 machines for servers.

| Commit, seed, machines for load | Violations | Observed |
| --- | --- | --- |
| f37a79cb, 9403, 42 | **73.6 million** | No leader was lost twice. Servers 1 to 6 took 2.8 to 4.6 s at p99 to show a joiner its roster in the failover. Server 0 adopted its rooms in 13.6 s, and then [stayed 11 to 20 s behind its peers](../failures/forwarding-under-a-backlog.md#the-request-itself) until the burst ended |
| 94c12661, 9404, 39 | **622,053, and the run is void** | Server 0 adopted its rooms in 7.0 s, and stopped shedding 8 s after the fault |

The second run is void because two starved server machines got no answer about the leaders in time, and selected other targets. Two load machines lost over 70% of their CPU time, retransmitted up to 15,000 segments a second,
and had all violations but one, starting at 120 s on one of them. I merged the other 37 for a diagnosis, which is no figure. Their one violation was a join that reached server 0 over 5 s late during the failover.
Joins took 6.4 to 8.6 s at p99 in the failover, and 0.9 to 2.6 s outside it. I ended the cluster too early, and lost two server machines' results.

## What do the other scenarios give on the final code?

None fits one machine. `peak` runs beside release 0.3 on the same machines. `national` runs once more, now that a starved host knows the leaders in advance. `soak` gets two machines for its hour, so that no build disturbs it.

| Scenario, commit, seed, machines | Violations | Observed |
| --- | --- | --- |
| `peak`, release 0.3, 9405, 42 | **2** missing keys | Two server machines stalled for up to 180 ms and retransmitted. No figure; its readings were hall p50 135 ms and p99 4,424, meetings 74 and 2,507, 27.3 KB/s, 11.0 cores, 660 MiB |
| `peak`, 2e501a21, 9405, the same | 0 | Hall p50 151 ms, p99 561 ms. Meetings 70 and 214 ms. 14.3 KB/s, 9.1 cores, 481 MiB. [The phases](where-the-time-goes.md#after-the-changes) |
| `national`, 2e501a21, 9407, 114 | 0 | Generator lag 10 ms at p99. Failover: p99 3.7 to 6.3 s, max 8.7 s, gap up to 1.9 s, adoption 6.2 s. Otherwise p99 0.91 to 1.04 s, but 1.4 s in the calls of 1,000 and 1.6 s in that of 20,000. 744 joins shed. 64 cores |
| `big-city`, 2e501a21, 9408, 42 | 0 | Gap up to 1.03 s. Joins in the first failover: p99 1.0 and 1.7 s. In the second, a pause: 3.4 and 4.0 s, max 5.2 s. 4,202 unplanned reconnections, untraced; one machine had five servers or nodes |
| `soak`, 2e501a21, 9406, 2 | Not finished | I ended it after 10 minutes, to keep the machine time for a second `national`. The next row's failure then needed that time |
| `peak-faults`, 8fed59a1, 9410, 36 | **1,822** | The wiped server [began its roster streams after 10.7 s](../../bugs/api/watch-reports-expiries-and-absences.md) |
| `peak-faults` with that fix, 9410, the same | 0 | That server's resumes were as slow as before. Rosters agreed at most 11.1 s after a fault. Four joins were incomplete, and excused by the faults. 1,738 unplanned reconnections, against none before; untraced |
| `peak-lobby`, 8fed59a1, 9411, 36 | 0 | Hall p50 100 ms, p99 277 ms. Meetings 64 and 172 ms. 14.2 KB/s, 9.3 cores |
| `address`, with that fix, 9413, 31 | 0 | Join p50 582 ms, p99 1,073 ms. A listener 1.0 KB/s, a sender 62 KB/s. 22 cores |
| `site-loss`, with that fix, 9412, 33 | 0 | No figure: the generator was 43 ms late at p99, and one load machine lost 82% of its time. Its readings were gap 1.5 s, failover p99 6.8 to 8.0 s and max 10.8 s, **no better than before**. Adoption 5.9 s |
| `peak`, with that fix, 9414, 36 | 0 | Hall p50 118 ms, p99 315 ms. Meetings 68 and 217 ms. 14.5 KB/s, 8.7 cores, 481 MiB |

`national` has thus passed on one seed, and not on two.
