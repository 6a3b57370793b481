# An erasure deleted a later invitation, and kept a caller's name

**Found by** a model acting as tester.

**How it showed.** A server that got an erasure late deleted an invitation that followed it. A running ring kept the name of its erased caller in the files of two servers.

**Cause.** Each server deleted every notice for the user, and none by the user.

**Fix.** An announcer deletes the IDs that the user's server has closed. Rings are also erased by their sender. See [the design](../../decisions/interfaces/closed-notices.md).

**Cost.** An announcer purges a second time, one round trip later. An invitation that had not reached the user's server at the erasure counts as later.

**Test.** `TestClosedNoticeSchedules`, `TestErasureCoversRingsOfACallerAndDeclinedInvitations`.
