# A script's commands kept a concurrent ban from executing

**Found by** a model tester, on real processes. It was a regression of [the shared epoch](abandoned-command-undoes-the-next.md).

**How it showed.** A script ran ten write commands a second. The same system user's `rollcall room ban`, at a round trip of 300 ms, failed after 60 s.

**Cause.** Each run raised the epoch, in case the previous one had been killed, so every attempt of the ban was stale on arrival. By the code, `rollcall join` likewise superseded a `room end` that was still awaited.

**Fix.** Only an abandoned write raises the epoch. A run holds a locked marker file during each write, and a later run abandons the writes whose markers have lost their locks. A write that never had a connection is no longer abandoned. The ban takes 0.6 s.

**Rejected.** Giving an overtaken run its own client ID, after which no later run could supersede its write.

**Cost.** One temporary file and one fsync for each write of a command. Without `flock`, a run still supersedes every pending write.

**Remainder.** Writes that kept failing with an unknown result still starved a ban, until [a later fix](failing-commands-starve-a-ban.md).

**Tests.** `TestCommandSupersedesAPendingWriteOnlyAfterItsProcessIsKilled`, `TestRunsSupersedeNoPendingWrite` and `TestUnsentWriteRaisesNoEpoch`.
