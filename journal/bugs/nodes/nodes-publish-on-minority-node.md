# A node without a majority acknowledged `directory publish`

**Found by** a model tester, on three real nodes.

**Symptom.** The command exited 0 on a follower that was cut off, and the revoked server's devices went on decrypting.

**Cause.** The directory is not in the Raft log, and `PublishDirectory` only installed it in its own process. The regression test found
that a healthy leader had the same fault: if it died just after its answer, no other node had the file.

**Fix.** The leader confirms its term, installs the file, and answers once a majority of the voters report that version
(`Leadership.ConfirmDirectory`). `GetDirectory` waits for the same. Nodes of the previous release already send that report. The server need
not be ready, since a new directory may be what lets it reach its mirrors.

**Cost.** A publication waits for up to two reports, 200 ms. Without a majority both requests fail as `UNAVAILABLE`.

**Tests.** `TestFollowerWithoutQuorumRefusesDirectoryRequests` and `TestPublishedDirectorySurvivesTheLossOfTheLeader` in the simulation.
