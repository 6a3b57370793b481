# After a mirror was revoked, every erasure failed until a restart

**Found by** a model tester of the operator's tools.

**How it showed.** `user erase` exited 1, named the revoked mirror and said that the server keeps asking, even for a user who first attended after the revocation. After a restart it exited 0.

**Cause.** `ListStaleMirrors` read what each peer had acknowledged in this run, and a revoked peer can never be told to delete its copy.

**Fix.** It omits revoked peers, which an erasure does not ask either. The manual says that they keep what they had.

**Test.** `TestRevokedMirrorIsNotListedAsStale`.
