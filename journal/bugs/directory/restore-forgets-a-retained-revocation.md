# A restore forgot a revocation that a later directory omits

**Found by** a model tester, on four real servers.

**How it showed.** The authority edited an old copy, and a server kept [the omitted revocation](directory-omission-flaps-links.md) in force. After a backup and a restore, the revoked server linked again, its device decrypted the call, and `directory_conflict` passed.

**Cause.** The retained versions were files in one data directory. No backup, mirror or other node had them.

**Fix.** A directory now lists the signed versions that it retains. A backup has them, and links and nodes send them as they send a newer version. The receiver retains what its own version omits, so the order of
two versions no longer matters. A server that has lost its disk gets them from its mirrors before their inventories.

**Cost.** `directory_conflict` now fails on every server that a link reaches, and no longer only on those that had the lost version. Release 0.2 ignores such files, so mirrors of that release do not return them.

**Test.** `TestRetainedRevocationOutlastsADisk` in `test/`.
