# A restart of the only mirror ended the wait for its quota

**Found by** a model acting as tester.

**How it showed.** A compaction waited for the quota of the only mirror, and ran during that mirror's restart. The mirror then refused every record, and a disk loss took a later suspension.

**Cause.** `checkSpace` passed when no mirror was linked, and when the linked one had not stated its quota yet.

**Fix.** A quota outlives the link. Without a linked mirror, both logs must fit the quota of each one. An unknown quota counts as 1 MiB, the least that can be configured.

**Cost.** After a start at which every mirror is down, the compaction of a log above about 0.5 MiB waits for one, and `log_compaction` says so.

**Test.** `TestCompactionWaitsForTheQuotaOfAMirrorThatIsDown`.
