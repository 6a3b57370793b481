# A rollback to release 0.2 kept a stale read limit

**Found by** a model tester of [the read limits](clocks-bound-a-former-servers-reads.md), on real servers. Those caused it.

**How it showed.** A server left a room, and returned for a while when its peer ran release 0.2. After that peer's upgrade and its own disk loss, its export listed one of three stays, without an error.

**Cause.** Release 0.2 left the closed limit of the first exit in the store, and the upgraded peer trusted it.

**Fix.** A closed limit records how many of that server's control events were stored, and each further one updates it. A limit that is behind the store counts as unknown.

**Rejected.** Discarding the limit at any later join. A banned server could then discard it with a backdated one.

**Cost.** One row is written with each control event of a server whose limit is closed.

**Test.** `TestReadLimitFromBeforeARollbackWithholdsNoStay`.
