# Two expected-failure tests could bind the same socket

**Found by** running `throttled-browser-dials-late` three at a time: 1 of 9 runs failed.

**How it showed.** `tsx` exited with `EADDRINUSE` before the test began, so `run-all` found no expected line.

**Cause.** `tsx` names a Unix socket in `TMPDIR` after its PID. Each test has its own PID namespace, so concurrent tests got the same PID, and they shared `TMPDIR`.

**Fix.** `test/known-issues/run-all` gives each test its own `TMPDIR`.

**Tests.** There is no regression test. With the fix, 32 of 32 runs, four at a time, failed for the expected reason.
