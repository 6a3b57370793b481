# An erasure was confirmed while a mirror's files had the old log

**Found by** a model developer, beside [a related bug](erasure-confirmed-before-follower-purge.md).

**How it showed.** An erasure's status listed no stale mirror while a node of one still had the encrypted stays in its files (D5, D6).

**Cause.** The owner took the acknowledgement of a deletion as its end, but the purge follows later. The mirror's own confirmation of the erasure can precede both.

**Fix.** The owner asks for a confirmation after each deletion or release of a copy, and on each new link to a mirror. The mirror answers once all its nodes have purged. It is stale until then.

**Cost.** Two mirror messages, which release 0.2 is never sent, and one more purge in the time of an erasure.

**Limits.** A mirror of release 0.2 cannot report its purge, so its acknowledgement still counts. So does the release of a former mirror, if the owner restarts before the answer. Both purge by themselves.

**Tests.** `TestMirrorIsStaleUntilItHasPurgedTheOldLog` and `TestReleasedMirrorIsStaleUntilItHasPurged`.
