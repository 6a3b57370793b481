# A restore and its keys queued behind a refill

**Found by** the simulation (multi-disk seed 9430947), and kept as a known limit.

**How it showed.** Two servers mirror each other over a thin link, and one is wiped. The other's refill of it and its own restore share one direction, and the refill went
first. At 64 kbit/s, a log of a few kilobytes was not restored within 10 s if the other's had a few hundred.

**Cause.** A refill of up to 1,024 records, of any size, took the live lane, which precedes keys and history. A longer one shared the lowest lane with the restore, and
put up to 2 MiB in front of it.

**Fix.** A refill of over 4 KiB takes the lowest lane. A server that is not serving yet marks its fetches as urgent, and they are answered on the live lane.

**Cost.** On a saturated link the refill ends later, so the other server lacks that copy for longer. A mirror of the previous release ignores the mark. A log that is itself too
large for the link still misses the 10 s.

**A second fix.** The refill still filled the link's first window of 32 KiB, which is a guess, and takes 8 s at 32 kbit/s. Its lane now gets only what the last measurement supports, and
4 KiB before the first. In the simulation, with a log of 350 KB:

| Link | Call restored, before | After | Refill ended, before | After |
| --- | --- | --- | --- | --- |
| 32 kbit/s, 40 ms | 22.3 s | 7.9 s | 91 s | 90 s |
| 32 kbit/s, 400 ms | 18.3 s | 11.0 s | 94 s | 94 s |
| 64 kbit/s, 900 ms | 14.3 s | 8.7 s | 51 s | 52 s |
| 10 Mbit/s, 900 ms | 6.0 s | 6.0 s | 7.8 s | 9.7 s |

[Slower links](../../../test/known-issues/restore-on-a-thin-link) are still late. At 16 kbit/s the rosters did not agree within 100 s, before or after, for [another reason](dials-congest-a-thin-link.md).

**Tests.** `TestRestoreAndKeysOvertakeARefillOnAThinLink` and `TestRestoreAndKeysOvertakeARefillAt32Kilobits`. The seed proves nothing any more: only one of its mirrors is reachable, so the server now [waits](stale-mirror-restore.md).
