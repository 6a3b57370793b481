# `rollcall join` did not hang up when its output was closed

**Found by** a model tester, as a lead. The test confirmed it on real processes.

**Cause.** `SIGPIPE` ended the process, so its member stayed in the roster until the lease fired.

**Fix.** The command ignores that signal. After a failed write it hangs up and exits 1.

**Test.** `TestJoinHangsUpWhenItsOutputIsClosed`.
