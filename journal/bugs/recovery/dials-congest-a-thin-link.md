# Dials and a refill congested a thin link

**Found by** the simulation, as the remainder of [an earlier fix](refill-delays-restore.md).

**How it showed.** At 16 kbit/s a wiped server's call had not returned after 100 s. At 32 kbit/s and a round trip of 400 ms it took over 10 s.

**Cause.** The known issue blamed the refill, which kept 4 KiB in flight. That was the smaller cause: the 16 kbit/s failed without any refill too. Both servers dial each second, and a handshake
with a post-quantum key share takes about 4 KB in each direction. The handshakes queued behind each other, and a link that came up was closed as silent.

**Fix.** A dial whose TLS handshake has taken over a second cancels the others, and holds the next round while it runs, for up to 6 s. No connected path is that slow.
A refill starts with what 16 kbit/s carry in the window's target delay, grows by its own deliveries, and no longer counts as an empty path.

One to four runs each, in the simulation:

| Link | Call restored, before | After | Refill ended, before | After |
| --- | --- | --- | --- | --- |
| 16 kbit/s, 40 ms, no refill | Over 100 s | 14 to 16 s | | |
| 16 kbit/s, 40 ms | Over 100 s | 11 to 15 s | Over 400 s | 136 s |
| 32 kbit/s, 40 ms | 8.3 s | 5.3 to 6.6 s | 63 s | 66 s |
| 32 kbit/s, 400 ms | 10.4 s | 7.4 s | 66 s | 68 to 76 s |
| 10 Mbit/s, 900 ms | 6.2 s | 5.8 to 6.2 s | 8.7 s | 10.5 s |

| Also tried | Result |
| --- | --- |
| No round within a second of a handshake's last bytes | No gain. The first bytes come after 1.9 s, when two more rounds have begun |
| Holding the round for 3 s | 28 s at 16 kbit/s |
| A fixed start of 512 bytes for a refill | 11 to 12 s at 16 kbit/s, but the refill at 10 Mbit/s and 900 ms took 12.3 s |
| Not dialling while an earlier dial has a TCP connection | Not built. A follower or a load balancer accepts for a dead leader, so it would delay failovers |

**Cost.** The last row of the first table. [16 kbit/s is still late](../../../test/known-issues/restore-on-a-thin-link).

**Tests.** `TestRestoreEndsAt16Kilobits` and `TestRestoreAndKeysOvertakeARefillAt32KilobitsOnALongPath`.
