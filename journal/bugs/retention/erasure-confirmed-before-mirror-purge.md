Superseded in part by [the end of support for release 0.2](../../decisions/roster/room-version-2-migration.md).

# An erasure was confirmed while a mirror's files had the old log

**Found by** a model developer, beside [a related bug](erasure-confirmed-before-follower-purge.md).

**How it showed.** An erasure's status listed no stale mirror while a node of one still had the encrypted stays in its files (D5, D6).

**Cause.** The owner took the acknowledgement of a deletion as its end, but the purge follows later. The mirror's own confirmation of the erasure can precede both.

**Fix.** The owner asks for a confirmation after each deletion or release of a copy, and on each new link to a mirror. The mirror answers once all its nodes have purged. It is stale until then.

**Cost.** Two mirror messages, which release 0.2 is never sent, and one more purge in the time of an erasure.

**Two cases that the first fix left.**

- An owner's restart forgot a former mirror, which no longer dials once it is released. The owner now stores the peers that may hold its log, before it releases any. After a restore it asks every upgraded peer that links.
- A mirror of release 0.2 has no purge query, but confirms an erasure only after a purge. So the owner sends it the erasure of a random hash. That costs the old mirror a row, a scan and a purge for each deletion,
  release or restore. The owner stores the last confirmed snapshot, so a restart costs none. Such a server of several nodes still answers for its leader alone, as it does for the stays themselves.

**Tests.** `TestMirrorIsStaleUntilItHasPurgedTheOldLog`, `TestErasureProbeIsConfirmedAfterAPurgeAndDeletesNothing`, and those in `internal/federation/mirror/purge_test.go`.
