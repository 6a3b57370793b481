# A purge waited 10 minutes for space that was already free

**Found by** a model acting as tester, on real servers.

**How it showed.** The disk had under 8 MiB free when the purge of an erasure began, and hundreds of MiB a moment later. The erasure stayed unconfirmed, and `log_compaction` failed.

**Cause.** [The retry](purge-fills-the-disk.md) needs 8 MiB more than the failed attempt had. That size was sampled 1 s after the abort, and so included what other programs had freed meanwhile.

**Fix.** The sample is limited to the most that the attempt can have had: the free size at the abort, plus what its compactions had written.

**Cost.** That sum also counts the attempt's finished compactions. If they wrote more than is free afterwards, the purge still waits up to 10 minutes.

**Test.** `TestPurgeResumesAfterATransientLackOfSpace`.
