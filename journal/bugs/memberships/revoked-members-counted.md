# `EndCall` counted the expired members of a revoked server

**Found by** a model tester as a lead. The regression test reproduced it.

**Symptom.** `ended_membership_count` included members that had left every roster when their server was revoked.

**Cause.** An expired entry counts because it can return. That of a revoked server never returns, and never gets a leave.

**Fix.** Such an entry no longer counts.

**Ruled out.** The same stays have no end in `history`. That export has only what their own server signed, and it signed no leave. Any
time would be invented, so `docs/cli.md` says that the column stays empty.

**Test.** `TestEndOfACallCountsNoExpiredMemberOfARevokedServer` in `internal/core`.
