# An account's `Leave` messages had no rate limit

**Found by** a model tester.

**How it showed.** As a lead, from the code. In the test, all 100 of a connection passed a limit of 5. The core bounded only those that write; a repeated one
still took a turn and a receipt.

**Cause.** Every `Leave` was exempt, so that one device cannot keep another from hanging up.

**Fix.** Only the first of a connection, and the first after each admitted `Join`, is exempt. The SDKs already repeat a `Leave` that gets `RATE_LIMITED`.

**Cost.** A `Leave` that is repeated after a refusal can wait for the account's rate.

**Test.** `TestOnlyOneLeaveForEachJoinIsExemptFromTheRequestRate` in `internal/gateway`.
