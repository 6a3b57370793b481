# A later directory that omitted a revocation was installed

**Found by** a model tester as a lead, from the code. The regression test reproduced it.

**Symptom.** An authority that edits an old copy twice passes the installed version. Publishing that file let a revoked server back in, or
dropped a key that stored events need.

**Cause.** `Holder.Install` compared only the versions.

**Fix.** A successor must list every key and revocation. `directory publish` names what is omitted. The same file from a peer of the previous
release was at first ignored, which [broke their link](directory-omission-flaps-links.md). The health check `directory_conflict` fails until a
complete version arrives.

**Cost.** Until the authority repeats the lost edit, servers of the previous release admit the revoked server.

**Test.** `TestLaterVersionThatOmitsAKeyOrARevocationIsRefused` in `internal/directory`.
