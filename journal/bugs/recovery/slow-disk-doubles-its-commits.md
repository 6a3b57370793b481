# A slow disk that also held a mirror cost the call its frames

**Found by** a model developer, in the simulation. An unrelated change added one mirrored write, and the test of a slow disk began to fail.

**How it showed.** With fsyncs of 3 s and a stream of joins, devices on that server could not decrypt a sender on another one for over 1 s. One write of the peer before the first join
showed it on the unchanged code too, at 15 of 15 offsets.

**Cause.** The commit pipeline and the mirror each began their next sync just after the other's had started. So they alternated, every commit took 6 s, and no renewal was fresh on arrival.

**Wrong guess.** That the sender switches early because a stale origin owes no delivery report. It does wait for that report.

**Fix.** `Store.Sync` collects its callers into rounds. After a slow fsync, the waiting round starts 25 ms late, so the caller that has just finished joins it.

**Cost.** Those 25 ms, only after an fsync of at least 500 ms.

**Test.** `TestSlowDiskThatAlsoMirrorsAPeerLosesNoFrame`. It was not run on real processes.
