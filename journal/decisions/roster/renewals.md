# Renewals against refresh events

**Problem.** An entry must expire on other servers 35 s after its home server dies. Sticky events do that by
expiring each entry, so its owner sends a new signed event before each expiry. The alternative is one renewal a second
on each link, which covers every entry that the receiver has from that server.

On paper, a refresh every 20 s for 200,000 devices is 10,000 signed events a second, each stored at its origin, at two
mirrors and on every server of its room, for ever. Renewals are at most 1,560 small messages a second and touch no disk.

Commit 4032714 adds the refresh events. It keeps the renewals, because P4 needs a confirmation every few seconds, and it
does not tell devices of a refresh; both favour it. `peak`, seed 701, one run each on 46 machines:

| | Renewals | Refresh events |
| --- | --- | --- |
| Server CPU, cores in all | 16.9 | 30.1 |
| Busiest server, cores | 1.24 | 1.91 |
| Federation traffic, MB/s | 23 | 49 |
| Disk after 4 minutes, GB, with write-ahead logs | 3.0 | 7.2 |
| Town hall join, p99 ms | 215 | 356 |
| Verdict | No violation | Failed after the measured window |

The refresh run failed in the final comparison, which reads every room's history: the busiest machines stopped answering,
and leases fired. Part of that failure belongs to the test network's packet rate; see [resume-storm](../failures/resume-storm.md).

**Chosen: renewals.** The price is protocol complexity. A renewal is not in the graph, so it needs its own rules for
which events it covers, for second-hand copies, and for freshness ([internal/core/README.md](../../../internal/core/README.md)), and
a history cannot prove that a member was still present at a given second. The storms were not run with refresh events:
2,000 entries make only 100 a second.
