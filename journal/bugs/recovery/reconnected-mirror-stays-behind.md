# A reconnected mirror stayed behind, and receipts were not mirrored

**Found by** a run on separate machines, in which 47,000 devices rejoined after an outage of 40 s.

**How it showed.** There were 87 violations of `P1.not_mirrored`, 16 to 18 s after the links had returned. A split of `peak` and a cut of 90 s had some after their heals too.

**Cause.** A reconnected mirror that lacked at most 1,024 records got its first push on the live lane. The next push chose the backlog lane, because one was in flight, and so waited for its acknowledgement. Then it chose the live lane again.
That was one push of at most 256 KiB, or one record, for each round trip and fsync, and the empty record before each large one took a round trip of its own. A mirror counts for no receipt until it has caught up, and nothing slowed the joins meanwhile.
That run recorded no lag, but its byte counts suggest 3 to 5 MB/s for each mirror, which fits.

**Fix.** A link that has the live lane keeps it. Up to 16 MiB are unacknowledged, and joins and updates are [paced](../../decisions/failures/mirror-backpressure.md) while a write quorum is behind.

**Runs.** Real processes on one machine had 4,200 devices that rejoin after 30 s and then churn, and 400 ms to the mirrors. One run had 97 such violations before the fix, and one had none after it.
Cuts of 60 and 90 s with about 2,200 devices had none with either build, so the splits' violations are not shown to have this cause. The first had 72 and 206 of `P5.join_incomplete` before and after, with the generator up to 26 s behind its schedule.

**Cost.** In the first pair of runs the last device was back after 5.9 s instead of 4.8. A mirror that is behind, and takes at least 512 KiB a second, can limit the server to 500 joins and updates a second. Behind a slower link, receipts still say that they are not mirrored.

**Tests.** `TestReconnectedMirrorCatchesUpUnderLoad` had 22 of 30 receipts unmirrored, and `TestPacedLoadKeepsItsReceiptsMirrored` 49 of 60. `TestLaggingMirrorsPaceUpdatesButNotResumes` has the core's part.
