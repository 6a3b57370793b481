# A receipt gave up on a mirror that was answering

**Found by** the simulation (large calls, seed 812024).

**How it showed.** A round trip rose from 120 to 900 ms during 170 joins. 26 receipts had `is_mirrored` false, although both mirrors were connected (P1).

**Cause.** A link's window takes a longer path for a queue, and leaves the mirrors' lane 4 KiB in each round trip until it has measured the path again. A receipt waited 2 s from its request, whatever the mirror did.

**Fix.** The 2 s count from the mirror's last acknowledgement, if it has a whole copy and at most 256 KiB are on their way to it. The wait still ends after 6 s, as on a server of several nodes.

**Rejected.** Counting every acknowledgement. After [a long bootstrap](../federation/first-join-after-many-members.md) a mirror is megabytes behind, and each join would wait 6 s for the same result.

**Cost.** On a link that is too slow for the joins, a receipt can take 6 s instead of 2 s. One behind a larger backlog is still not mirrored.

**Test.** `TestReceiptWaitsForAMirrorThatKeepsAcknowledging`. The seed passed 3 of 3 runs.
