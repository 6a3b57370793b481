# An unban that the CLI gave up undid the ban of its next run

**Found by** a model developer, in the code, and then shown on a real server.

**How it showed.** A proxy answered `rollcall room unban` with 504, and delivered the request after a `rollcall room ban`. The server lifted the ban.

**Cause.** Each run had its own client ID, so [its epoch](failed-write-runs-at-the-heal.md) superseded nothing of an earlier run.

**Fix.** The runs of one system user share a file in the user's cache directory. Its first 16 bytes are the client ID, and its size is the epoch. Each run appends a byte before its first write or join, since the previous run
may have been killed. Concurrent runs repeat a write that another has overtaken: all of 400 commands succeeded, 32 at a time.

**Rejected.** An epoch from the wall clock, which can step back.

**Cost.** One byte for each such run, and one raised epoch on the server.

**Not covered.** Runs without a common, writable cache directory, as in separate containers, are separate programs.

**Tests.** `TestAbandonedUnbanDoesNotUndoTheBanOfALaterCommand` and `TestEachRunSupersedesTheWritesOfEarlierRuns`.
