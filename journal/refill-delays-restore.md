# A restore and its keys queued behind a refill

**Found by** the simulation (multi-disk seed 9430947), and kept as a known limit.

**How it showed.** Two servers mirror each other over a thin link, and one is wiped. The other's refill of it and its own restore share one direction, and the refill went
first. At 64 kbit/s, a log of a few kilobytes was not restored within 10 s if the other's had a few hundred.

**Cause.** A refill of up to 1,024 records, of any size, took the live lane, which precedes keys and history. A longer one shared the lowest lane with the restore, and
put up to 2 MiB in front of it.

**Fix.** A refill of over 4 KiB takes the lowest lane. A server that is not serving yet marks its fetches as urgent, and they are answered on the live lane.

**Cost.** On a saturated link the refill ends later, so the other server lacks that copy for longer. A mirror of the previous release ignores the mark. A log that is itself too
large for the link still misses the 10 s. At 64 kbit/s, the link's first window of refill takes 4 s, and the keys missed the limit in 1 of 42 runs. The test uses 128 kbit/s.

**Test.** `TestRestoreAndKeysOvertakeARefillOnAThinLink`. The seed proves nothing any more: only one of its mirrors is reachable, so the server now [waits](stale-mirror-restore.md).
