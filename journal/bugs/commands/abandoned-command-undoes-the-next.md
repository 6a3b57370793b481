# An unban that the CLI gave up undid the ban of its next run

**Found by** a model developer, in the code, and then shown on a real server.

**How it showed.** A proxy answered `rollcall room unban` with 504, and delivered the request after a `rollcall room ban`. The server lifted the ban.

**Cause.** Each run had its own client ID, so [its epoch](../api/failed-write-runs-at-the-heal.md) superseded nothing of an earlier run.

**Fix.** The runs of one system user share a file in the user's cache directory. Its first 16 bytes are the client ID, and its size is the epoch. A run appends a byte after an abandoned write, its own or
[that of a killed run](parallel-commands-starve-a-ban.md). Concurrent runs repeat a write that another has overtaken.

**Rejected.** An epoch from the wall clock, which can step back.

**Cost.** One byte for each abandoned write, and one raised epoch on the server.

**Not covered.** Runs without a common, writable cache directory, as in separate containers, are separate programs.

**Tests.** `TestAbandonedUnbanDoesNotUndoTheBanOfALaterCommand` and `TestRunSupersedesTheWriteOfAKilledRun`.
