# A follower said "retry" to a request that could never pass

**Found by** a model tester, on three real nodes.

**Symptom.** An oversized request, or one that offers h2c, got 503 "the server's leader changed" from a follower.

**Cause.** The proxy reported every error as a lost leader. The limit on the body fails inside it, and its HTTP/2 transport refuses an
`Upgrade` header.

**Fix.** It reports that limit as `TOO_LARGE`, and drops the offer.

**Test.** `TestFollowerAnswersAsItsLeaderDoes` in `internal/gateway`.
