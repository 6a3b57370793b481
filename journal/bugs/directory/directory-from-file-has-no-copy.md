# A directory from `directory_file` got no copy

**Found by** a model tester.

**How it showed.** A server got a revocation as a file, and later a file that omitted it. It started, and linked with the revoked server.

**Cause.** Only an installation at run time wrote the copy in `data/` with which a start compares the file.

**Fix.** The server writes the copy when it has opened its store. That is after it has found its own key in the file, so the file of another federation leaves
none.

**Cost.** One small write at a start with a new file. If it fails, the server logs that and serves.

**Test.** `TestStartRefusesAFileThatOmitsARevocationOfAnEarlierFile` in `test/`.
