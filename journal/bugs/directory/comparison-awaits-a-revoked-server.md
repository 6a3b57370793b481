# `roster --compare` failed for good after a revocation

**Found by** a model tester as a lead. A model reviewer reproduced it.

**How it showed.** The comparison listed a revoked server as silent, and so exited 1.

**Cause.** That server's users stay joined in the room's state, from which the comparison took its servers.

**Fix.** It omits revoked servers, in `status --compare` too.

**Test.** `TestRosterComparisonOmitsARevokedServer`.
